package tandemkv;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * One causal order. Its requests run one at a time, in the order of the calls. Cancelling a future
 * ends only the wait, so the request may still be applied. Thread-safe.
 */
public final class Session implements AutoCloseable {
  private final Connection connection;
  private final long id;
  private long lastRequestNumber;
  // The lost writes of each interruption that the program has not received, by request number.
  private Map<Long, List<Long>> interruptions;

  Session(Connection connection, long id) {
    this.connection = connection;
    this.id = id;
  }

  /** Returns the number that names the session in the client's callbacks. */
  public long getId() {
    return id;
  }

  /** Calls {@link #submit} and {@link PendingCall#getReply}. */
  public CompletableFuture<Reply> execute(Request request) {
    return submit(request).getReply();
  }

  /** Queues a copy of request, and does not block. */
  public PendingCall submit(Request request) {
    boolean isCausal = request.getConsistency() == Consistency.CAUSAL;
    int kind = isCausal ? CommandKind.CAUSAL_REQUEST : CommandKind.STRONG_REQUEST;
    return startCall(kind, request.options, request.operations);
  }

  /** Completes when the session's earlier writes are committed. */
  public CompletableFuture<Void> flushWrites() {
    return startCall(CommandKind.FLUSH, Connection.NOTHING, Connection.NOTHING)
        .convertReply(event -> null);
  }

  /** Flushes, and yields a token with which another client continues the session. */
  public CompletableFuture<String> exportToken() {
    return startCall(CommandKind.EXPORT, Connection.NOTHING, Connection.NOTHING).getText();
  }

  /** Frees the session. Its submitted requests still finish. */
  @Override
  public void close() {
    connection.sendCommand(CommandKind.CLOSE_SESSION, id, Connection.NOTHING);
  }

  void addInterruption(long requestNumber, List<Long> lostWrites) {
    synchronized (connection) {
      if (interruptions == null) {
        interruptions = new HashMap<>();
      }
      interruptions.put(requestNumber, lostWrites);
    }
  }

  /**
   * Lets the first failure that the program receives report an interruption. Requests run again
   * only after that, so a cancelled or missing wait hides none.
   */
  void deliverFailure(TandemKVException failure) {
    synchronized (connection) {
      List<Long> lostWrites = interruptions.remove(failure.getInterruptedBy());
      if (lostWrites != null) {
        failure.markAsInterruption(lostWrites);
        connection.appendCommand(CommandKind.ACKNOWLEDGE_REPLY, failure.getInterruptedBy(), id,
            Connection.NOTHING, Connection.NOTHING);
      }
    }
    connection.submitCommands();
  }

  private PendingCall startCall(int kind, Encoder options, Encoder data) {
    PendingCall call = new PendingCall(this);
    synchronized (connection) {
      connection.appendCall(call, kind, id, options, data);
      call.recordSubmission(++lastRequestNumber);
    }
    connection.submitCommands();
    return call;
  }
}
