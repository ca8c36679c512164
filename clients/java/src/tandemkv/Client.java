package tandemkv;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The connection of one process to a cluster. Thread-safe.
 *
 * <p>Futures complete on the client's event thread, so a stage that is not async must not block.
 */
public final class Client implements AutoCloseable {
  private final Connection connection;
  private final AtomicLong lastSubscriptionId = new AtomicLong();
  private long lastSessionId;

  private Client(Connection connection) {
    this.connection = connection;
  }

  public static CompletableFuture<Client> open(String config) {
    return open(config, new ClientOptions());
  }

  /**
   * Connects to a cluster. config is a list of node addresses, such as "kv1:7400,kv2:7400", or the
   * path of the cluster's configuration file.
   */
  public static CompletableFuture<Client> open(String config, ClientOptions options) {
    Encoder encodedConfig = new Encoder(Encoder.encodeText(config));
    Connection connection;
    try {
      connection = new Connection(options.makeReportHandler());
    } catch (TandemKVException failure) {
      return CompletableFuture.failedFuture(failure);
    }
    PendingCall call =
        connection.startCall(CommandKind.OPEN_CLIENT, 0, options.encodedOptions, encodedConfig);
    Client client = new Client(connection);
    return yieldOrClose(call, client, client::closeAsync);
  }

  /** Begins a causal order of requests, normally one player's. */
  public Session openSession() {
    Session session;
    synchronized (connection) {
      connection.appendCommand(
          CommandKind.OPEN_SESSION, 0, lastSessionId + 1, Connection.NOTHING, Connection.NOTHING);
      session = new Session(connection, ++lastSessionId);
    }
    connection.submitCommands();
    return session;
  }

  /** Continues the session that has exported token. */
  public CompletableFuture<Session> importSession(String token) {
    Encoder encodedToken = new Encoder(Encoder.encodeText(token));
    PendingCall call = new PendingCall(null);
    Session session;
    synchronized (connection) {
      connection.appendCall(
          call, CommandKind.IMPORT_SESSION, lastSessionId + 1, Connection.NOTHING, encodedToken);
      session = new Session(connection, ++lastSessionId);
    }
    connection.submitCommands();
    return yieldOrClose(call, session, session::close);
  }

  /** Subscribes to the committed changes of a record. */
  public Subscription subscribeKey(byte[] key) {
    long id = lastSubscriptionId.incrementAndGet();
    connection.sendCommand(CommandKind.SUBSCRIBE, id, new Encoder(key));
    return new Subscription(connection, id);
  }

  public Subscription subscribeKey(String key) {
    return subscribeKey(Encoder.encodeText(key));
  }

  /** Yields this client's metrics in the Prometheus text format. */
  public CompletableFuture<String> formatMetrics() {
    return connection
        .startCall(CommandKind.FORMAT_METRICS, 0, Connection.NOTHING, Connection.NOTHING)
        .getText();
  }

  /**
   * Fails unanswered and later calls, waits up to 2 s for causal writes, and reports those that are
   * lost or unconfirmed.
   */
  public CompletableFuture<Void> closeAsync() {
    connection.sendCommand(CommandKind.CLOSE_CLIENT, 0, Connection.NOTHING);
    return connection.closure.copy();
  }

  /** The blocking form of {@link #closeAsync}. On the event thread, it does not wait. */
  @Override
  public void close() {
    closeAsync();
    if (!Connection.isEventThread()) {
      connection.waitForClosure();
    }
  }

  /** Closes resource unless the program receives it. */
  private static <T> CompletableFuture<T> yieldOrClose(
      PendingCall call, T resource, Runnable close) {
    CompletableFuture<T> future = call.convertReply(event -> resource);
    future.whenComplete((value, failure) -> {
      if (value != resource) {
        close.run();
      }
    });
    return future;
  }
}
