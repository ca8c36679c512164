package tandemkv;

import java.time.Duration;
import java.util.Objects;

/**
 * Operations that run in order and take effect all together or not at all. The methods copy their
 * arguments, and are not thread-safe.
 */
public final class Request extends RequestBuilder {
  private static final Encoder NO_ARGUMENT = new Encoder();

  final Encoder options = new Encoder();
  final Encoder operations = new Encoder();
  private final Consistency consistency;

  /** Creates a strong request. */
  public Request() {
    this(Consistency.STRONG);
  }

  public Request(Consistency consistency) {
    this.consistency = Objects.requireNonNull(consistency, "consistency");
  }

  public Consistency getConsistency() {
    return consistency;
  }

  /** Overrides the client's default timeout. */
  public Request setTimeout(Duration timeout) {
    return addOption(Option.TIMEOUT_MS, Encoder.toMilliseconds(timeout), Encoder.EMPTY);
  }

  /** Names a contended key, whose shard takes no lock unless several are contended. */
  public Request setDecider(byte[] key) {
    return addOption(Option.DECIDER, 0, key);
  }

  public Request setDecider(String key) {
    return setDecider(Encoder.encodeText(key));
  }

  /**
   * Makes the store keep the outcome under key for 24 hours. A repeat from any process gets that
   * outcome, and has no effect.
   */
  public Request setIdempotencyKey(byte[] key) {
    return addOption(Option.IDEMPOTENCY_KEY, 0, key);
  }

  public Request setIdempotencyKey(String key) {
    return setIdempotencyKey(Encoder.encodeText(key));
  }

  public Request setIdempotencyKey(byte[] key, Duration timeToLive) {
    long milliseconds = Encoder.toMilliseconds(timeToLive);
    setIdempotencyKey(key);
    return addOption(Option.IDEMPOTENCY_TIME_TO_LIVE_MS, milliseconds, Encoder.EMPTY);
  }

  public Request setIdempotencyKey(String key, Duration timeToLive) {
    return setIdempotencyKey(Encoder.encodeText(key), timeToLive);
  }

  /** Adds the operations of other, but none of its options. */
  public Request addOperations(Request other) {
    operations.writeRaw(other.operations.getBuffer(), other.operations.getSize());
    return this;
  }

  @Override
  public Request addOperation(
      OperationKind kind, byte[] key, byte[] field, byte[] value, long integer, int skipCount) {
    return writeOperation(
        kind.getValue(), key, field, value, integer, skipCount, ArgumentKind.NONE, NO_ARGUMENT);
  }

  @Override
  Request addScoreOperation(
      OperationKind kind, byte[] key, byte[] field, byte[] value, long integer, double score) {
    return writeOperation(kind.getValue(), key, field, value, integer, 0, ArgumentKind.SCORE,
        new Encoder().writeScore(score));
  }

  @Override
  Request addRangeOperation(
      OperationKind kind, byte[] key, byte[] field, byte[] value, long integer, Range selection) {
    return writeOperation(kind.getValue(), key, field, value, integer, 0, ArgumentKind.RANGE,
        selection.encodeRange());
  }

  private Request writeOperation(int kind, byte[] key, byte[] field, byte[] value, long integer,
      int skipCount, int argumentKind, Encoder argument) {
    // After this, no exception can leave a part of the operation behind.
    operations.reserve(
        7L * Long.BYTES + key.length + field.length + value.length + argument.getSize());
    operations.writeNumber(kind).writeBytes(key).writeBytes(field).writeBytes(value);
    operations.writeNumber(integer).writeNumber(skipCount).writeNumber(argumentKind);
    operations.writeRaw(argument.getBuffer(), argument.getSize());
    return this;
  }

  private Request addOption(int kind, long integer, byte[] text) {
    options.writeOption(kind, integer, text);
    return this;
  }
}
