package tandemkv;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** Reads the events of tandemkv/batch.h. */
final class Decoder {
  private final ByteBuffer input;

  Decoder(ByteBuffer input) {
    this.input = input.order(ByteOrder.LITTLE_ENDIAN);
  }

  boolean isAtEnd() {
    return !input.hasRemaining();
  }

  Event readEvent() {
    int kind = (int) readNumber();
    long callId = readNumber();
    long sessionId = readNumber();
    ErrorCode code = ErrorCode.fromValue(readNumber());
    String message = new String(readBytes(), StandardCharsets.UTF_8);
    long requestNumber = readNumber();
    boolean usedFastPath = readNumber() != 0;
    boolean isRepeat = readNumber() != 0;
    long interruptedBy = readNumber();
    int failedOperationIndex = (int) readNumber();
    List<Long> lostWrites = readList(Decoder::readNumber);
    List<Result> results = readList(Decoder::readResult);
    List<Notification> notifications = readList(Decoder::readNotification);
    if (code == ErrorCode.OK) {
      Reply reply = new Reply(requestNumber, results, usedFastPath, isRepeat);
      return new Event(kind, callId, sessionId, message, reply, null, lostWrites, notifications);
    }
    TandemKVException failure = new TandemKVException(
        code, message, requestNumber, failedOperationIndex, isRepeat, interruptedBy);
    return new Event(kind, callId, sessionId, message, null, failure, lostWrites, notifications);
  }

  private long readNumber() {
    return input.getLong();
  }

  private byte[] readBytes() {
    int size = (int) readNumber();
    if (size <= 0) {
      return size == 0 ? Encoder.EMPTY : null;
    }
    byte[] bytes = new byte[size];
    input.get(bytes);
    return bytes;
  }

  private <T> List<T> readList(Function<Decoder, T> readElement) {
    int count = (int) readNumber();
    if (count == 0) {
      return List.of();
    }
    List<T> elements = new ArrayList<>(count);
    while (elements.size() < count) {
      elements.add(readElement.apply(this));
    }
    return Collections.unmodifiableList(elements);
  }

  private Field readField() {
    return new Field(
        readBytes(), FieldType.fromValue(readNumber()), readBytes(), readList(Decoder::readBytes));
  }

  private Item readItem() {
    return new Item(readBytes(), input.getDouble(), readNumber());
  }

  private Result readResult() {
    return new Result(readBytes(), readNumber() != 0, readList(Decoder::readBytes),
        readList(Decoder::readField), readList(Decoder::readItem));
  }

  private Change readChange() {
    return new Change(ChangeKind.fromValue(readNumber()), readBytes(), readBytes(), readNumber(),
        input.getDouble());
  }

  private Notification readNotification() {
    return new Notification(NotificationKind.fromValue(readNumber()), readBytes(), readNumber(),
        readList(Decoder::readChange));
  }
}
