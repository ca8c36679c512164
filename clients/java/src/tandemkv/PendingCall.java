package tandemkv;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A submitted request. */
public final class PendingCall {
  private final Session session; // Null for a call of the client.
  private final CompletableFuture<Event> arrival = new CompletableFuture<>();
  private long requestNumber;
  private boolean followsInterruption; // The interrupting reply preceded the submission.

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

  void recordSubmission(long number, boolean isSessionInterrupted) {
    requestNumber = number;
    followsInterruption = isSessionInterrupted;
  }

  CompletableFuture<String> getText() {
    return convertReply(event -> event.reply().results().get(0).getText());
  }

  <T> CompletableFuture<T> convertReply(Function<Event, T> convert) {
    return convertEvent(event -> {
      if (event.failure() == null) {
        return convert.apply(event);
      }
      throw event.failure();
    });
  }

  <T> ReplyFuture<T> convertEvent(Function<Event, T> convert) {
    ReplyFuture<T> future = new ReplyFuture<>();
    arrival.thenAccept(
        event -> future.deliverOutcome(() -> convert.apply(event), followsInterruption));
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
  }
}
