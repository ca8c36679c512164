package tandemkv;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** A submitted request. */
public final class PendingCall {
  private final Session session; // Null for a call of the client.
  private final CompletableFuture<Event> arrival = new CompletableFuture<>();
  private long requestNumber;
  private volatile Consumer<Event> receiver; // See replaceFuture.

  PendingCall(Session session) {
    this.session = session;
  }

  /** Returns the number that names the request in reports of lost and resolved writes. */
  public long getRequestNumber() {
    return requestNumber;
  }

  /** Returns whether the future of {@link #getReply} would be complete. */
  public boolean hasReply() {
    return arrival.isDone();
  }

  /** Returns a new future of the reply, which fails with a {@link TandemKVException}. */
  public CompletableFuture<Reply> getReply() {
    return convertReply(Event::reply);
  }

  void recordSubmission(long number) {
    requestNumber = number;
  }

  CompletableFuture<String> getText() {
    return convertReply(event -> event.reply().results().get(0).getText());
  }

  <T> CompletableFuture<T> convertReply(Function<Event, T> convert) {
    ReplyFuture<T> future = new ReplyFuture<>();
    arrival.thenAccept(event -> future.deliverOutcome(() -> {
      if (event.failure() == null) {
        return convert.apply(event);
      }
      throw event.failure();
    }));
    return future;
  }

  /**
   * Returns a future that replaces the one of the previous call, which must be done. So waits that
   * time out keep no memory, however long the reply takes.
   */
  <T> ReplyFuture<T> replaceFuture(Function<Event, T> convert) {
    ReplyFuture<T> future = new ReplyFuture<>();
    Consumer<Event> deliver = event -> future.deliverOutcome(() -> convert.apply(event));
    receiver = deliver;
    if (arrival.isDone()) {
      deliver.accept(arrival.join());
    }
    return future;
  }

  /** Runs the stages that the program has added to its futures. */
  void complete(Event event) {
    TandemKVException failure = event.failure();
    if (failure != null && failure.getInterruptedBy() != 0) {
      failure.setInterruptedSession(session);
      if (failure.getInterruptedBy() == failure.getRequestNumber()) {
        session.addInterruption(failure.getRequestNumber(), event.lostWrites());
      }
    }
    arrival.complete(event);
    if (receiver != null) {
      receiver.accept(arrival.join());
    }
  }
}
