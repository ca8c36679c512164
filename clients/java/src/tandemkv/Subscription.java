package tandemkv;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The committed changes of a record, in order, for one reader at a time. */
public final class Subscription implements AutoCloseable {
  private final Connection connection;
  private final long id;
  private volatile PendingCall call; // Until a future has received its notifications.
  private volatile boolean isClosed;
  private ReplyFuture<List<Notification>> lastFuture;

  Subscription(Connection connection, long id) {
    this.connection = connection;
    this.id = id;
  }

  /**
   * Yields the next notifications: at least one, or none after {@link #close}. It fails with a
   * {@link TandemKVException} if the subscription has failed. A cancellation or timeout loses none.
   */
  public synchronized CompletableFuture<List<Notification>> takeNotifications() {
    if (lastFuture != null && lastFuture.resumeAbandonedWait()) {
      return lastFuture;
    }
    if (lastFuture != null && !lastFuture.isDone()) {
      throw new IllegalStateException("another call waits for this subscription");
    }
    if (call == null) {
      call = connection.startCall(
          CommandKind.TAKE_NOTIFICATIONS, id, Connection.NOTHING, Connection.NOTHING);
    }
    lastFuture = call.replaceFuture(event -> {
      if (isClosed) {
        return List.of();
      }
      if (event.failure() != null) {
        throw event.failure();
      }
      call = null;
      return event.notifications();
    });
    return lastFuture;
  }

  /** Ends the subscription, and any wait for it. */
  @Override
  public void close() {
    isClosed = true;
    connection.sendCommand(CommandKind.CLOSE_SUBSCRIPTION, id, Connection.NOTHING);
  }
}
