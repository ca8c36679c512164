import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import tandemkv.Client;
import tandemkv.ClientOptions;
import tandemkv.Reply;
import tandemkv.Request;
import tandemkv.Session;
import tandemkv.TandemKVException;

/** Checks when a future delivers an interruption. The credentials make every write fail. */
final class Delivery {
  private static final Request WRITE = new Request().deleteRecord("quest");
  private static final Request READ = new Request().getRecord("quest");

  public static void main(String[] arguments) throws Exception {
    ClientOptions options = new ClientOptions()
                                .setDefaultTimeout(Duration.ofMinutes(1))
                                .setCredentialsDirectory(Path.of(arguments[1]));
    try (Client client = Client.open(arguments[0], options).join()) {
      checkTimeout(client, false);
      checkTimeout(client, true);
      checkMissingWaits(client.openSession());
      checkDelivery(client.openSession(), Delivery::joinFuture);
      checkDelivery(client.openSession(), future -> joinFuture(future.thenApply(reply -> reply)));
      checkDelivery(client.openSession(),
          future -> future.handle((reply, error) -> ((TandemKVException) error).getCode()).join());
      checkUnreadErrors(client.openSession());
    }
    System.out.println("passed");
  }

  private static void check(boolean condition, String description) {
    if (!condition) {
      throw new AssertionError(description);
    }
  }

  /** Returns the failure, or null. */
  private static TandemKVException joinFuture(CompletableFuture<?> future) {
    try {
      future.join();
      return null;
    } catch (CompletionException exception) {
      return (TandemKVException) exception.getCause();
    }
  }

  private static void waitUntilDone(CompletableFuture<?> future) {
    while (!future.isDone()) {
      Thread.yield();
    }
  }

  private static void checkNextCallReports(Session session) {
    TandemKVException failure = joinFuture(session.execute(READ));
    check(failure != null && failure.isInterruption(), "an unread error was delivered");
    session.execute(READ).join();
  }

  private static void checkTimeout(Client client, boolean isCombined) throws InterruptedException {
    while (true) {
      Session session = client.openSession();
      CompletableFuture<?> future = session.execute(WRITE);
      future = isCombined ? CompletableFuture.allOf(future.thenApply(reply -> reply)) : future;
      try {
        future.get(0, TimeUnit.SECONDS);
      } catch (ExecutionException exception) {
        continue; // The reply has preceded the timeout.
      } catch (TimeoutException exception) {
        waitUntilDone(future);
      }
      checkNextCallReports(session);
      return;
    }
  }

  private static void checkMissingWaits(Session session) {
    for (Request request : List.of(WRITE, READ, READ)) {
      CompletableFuture<Reply> future = session.execute(request);
      waitUntilDone(future);
      check(future.isCompletedExceptionally(), "a request has run before the first wait");
    }
    checkNextCallReports(session);
  }

  private static void checkDelivery(Session session, Consumer<CompletableFuture<Reply>> wait) {
    wait.accept(session.execute(WRITE));
    check(joinFuture(session.execute(READ)) == null, "a received error was not delivered");
  }

  private static void checkUnreadErrors(Session session) {
    for (Request request : List.of(WRITE, READ, READ)) {
      CompletableFuture<Reply> future = session.execute(request).orTimeout(1, TimeUnit.HOURS);
      waitUntilDone(CompletableFuture.allOf(future));
      check(future.exceptionally(error -> null).join() == null, "a stage has resumed the session");
    }
    checkNextCallReports(session);
  }
}
