package tandemkv;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;

/** Writes the formats of tandemkv/batch.h. */
final class Encoder {
  static final byte[] EMPTY = {};
  private static final VarHandle NUMBERS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] buffer;
  private int size;

  Encoder() {
    buffer = EMPTY;
  }

  Encoder(byte[] content) {
    buffer = content;
    size = content.length;
  }

  /** Refuses a lone surrogate, whose replacement would give two keys the same bytes. */
  static byte[] encodeText(String text) {
    for (int index = 0; index < text.length(); ++index) {
      if (Character.isSurrogate(text.charAt(index))
          && Character.isBmpCodePoint(text.codePointAt(index++))) {
        throw new IllegalArgumentException("the text has a lone surrogate at index " + (index - 1));
      }
    }
    return text.getBytes(StandardCharsets.UTF_8);
  }

  /** This and the next round away from zero, since a duration of 0 has a meaning of its own. */
  static long toMilliseconds(Duration duration) {
    return duration.plusNanos(duration.isNegative() ? -999_999 : 999_999).toMillis();
  }

  static long toMicroseconds(Duration duration) {
    return duration.plusNanos(duration.isNegative() ? -999 : 999).toNanos() / 1000;
  }

  byte[] getBuffer() {
    return buffer;
  }

  int getSize() {
    return size;
  }

  void clear() {
    size = 0;
  }

  Encoder reserve(long byteCount) {
    int newSize = Math.toIntExact(size + byteCount);
    if (newSize > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.max(newSize, 2 * buffer.length));
    }
    return this;
  }

  Encoder writeNumber(long number) {
    reserve(Long.BYTES);
    NUMBERS.set(buffer, size, number);
    size += Long.BYTES;
    return this;
  }

  Encoder writeFlag(boolean flag) {
    return writeNumber(flag ? 1 : 0);
  }

  Encoder writeScore(double score) {
    return writeNumber(Double.doubleToRawLongBits(score));
  }

  Encoder writeRaw(byte[] data, int byteCount) {
    reserve(byteCount);
    System.arraycopy(data, 0, buffer, size, byteCount);
    size += byteCount;
    return this;
  }

  Encoder writeBytes(byte[] data) {
    return writeNumber(data.length).writeRaw(data, data.length);
  }

  Encoder writeBytes(Encoder data) {
    return writeNumber(data.size).writeRaw(data.buffer, data.size);
  }

  void writeOption(int kind, long integer, byte[] text) {
    reserve(3L * Long.BYTES + text.length).writeNumber(kind).writeNumber(integer).writeBytes(text);
  }
}
