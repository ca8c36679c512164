package tandemkv;

import java.util.List;

/**
 * A failed call. Only with {@link ErrorCode#INDETERMINATE} may it be applied. Reading its code,
 * {@link #isInterruption} or its lost writes delivers an interruption, as a throwing wait does.
 */
public final class TandemKVException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;
  private final long requestNumber;
  private final int failedOperationIndex;
  private final boolean isRepeat;
  private final long interruptedBy;
  private volatile Long[] lostWrites; // Null unless this exception reports an interruption.
  private transient volatile Session interruptedSession;

  TandemKVException(ErrorCode code, String message) {
    this(code, message, 0, 0, false, 0);
  }

  TandemKVException(ErrorCode code, String message, long requestNumber, int failedOperationIndex,
      boolean isRepeat, long interruptedBy) {
    super(code + ": " + message);
    this.code = code;
    this.requestNumber = requestNumber;
    this.failedOperationIndex = failedOperationIndex;
    this.isRepeat = isRepeat;
    this.interruptedBy = interruptedBy;
  }

  public ErrorCode getCode() {
    deliverInterruption();
    return code;
  }

  /** Returns 0 unless a session has numbered the call. */
  public long getRequestNumber() {
    return requestNumber;
  }

  /** Returns the index of the false condition, for {@link ErrorCode#CONDITION_FAILED}. */
  public int getFailedOperationIndex() {
    return failedOperationIndex;
  }

  /** Returns whether the error is that of an earlier request with the idempotency key. */
  public boolean isRepeat() {
    return isRepeat;
  }

  /** Returns the request whose failure interrupted the session, or 0. */
  public long getInterruptedBy() {
    return interruptedBy;
  }

  /**
   * Returns whether this exception reports the interruption: every request that the session has
   * submitted since {@link #getInterruptedBy} fails too, and later ones run.
   */
  public boolean isInterruption() {
    deliverInterruption();
    return lostWrites != null;
  }

  /** Returns the request numbers of lost causal writes, if {@link #isInterruption}. */
  public List<Long> getLostWrites() {
    return isInterruption() ? List.of(lostWrites) : List.of();
  }

  void setInterruptedSession(Session session) {
    interruptedSession = session;
  }

  void deliverInterruption() {
    if (interruptedSession != null) {
      interruptedSession.deliverFailure(this);
    }
  }

  void markAsInterruption(List<Long> requestNumbers) {
    lostWrites = requestNumbers.toArray(new Long[0]);
  }
}
