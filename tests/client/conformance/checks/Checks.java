import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import tandemkv.Client;
import tandemkv.ClientOptions;
import tandemkv.Consistency;
import tandemkv.Notification;
import tandemkv.PendingCall;
import tandemkv.Reply;
import tandemkv.Request;
import tandemkv.Session;
import tandemkv.Subscription;
import tandemkv.TandemKVException;

/** Checks what only the Java client has. test_languages.py runs it. */
final class Checks {
  public static void main(String[] arguments) throws Exception {
    CompletableFuture<String> warning = new CompletableFuture<>();
    ClientOptions options = new ClientOptions()
                                .setDefaultTimeout(Duration.ofMinutes(1))
                                .setBatchInterval(Duration.ZERO)
                                .setSlowRequestThreshold(Duration.ofNanos(1))
                                .skipWitnesses()
                                .useReservedConnections()
                                .onWarning(warning::complete);
    try (Client client = Client.open(arguments[0], options).join()) {
      checkInvalidArguments(client.openSession());
      checkConcurrentSubmissions(client.openSession());
      checkBlockingStage(client);
      checkNotificationTimeout(client);
      warning.join();
    }
    System.out.println("passed");
    exitInStage(Client.open(arguments[0], options).join());
  }

  /** The event thread waits for the shutdown hook, whose close must therefore end without it. */
  private static void exitInStage(Client client) {
    Runtime.getRuntime().addShutdownHook(new Thread(client::close));
    Subscription subscription = client.subscribeKey("java:exit");
    subscription.takeNotifications().join();
    CompletableFuture<Void> exit = subscription.takeNotifications().thenRun(() -> System.exit(0));
    client.openSession().submit(new Request().incrementField("java:exit", "count", 1));
    exit.join();
  }

  private static void check(boolean condition, String description) {
    if (!condition) {
      throw new AssertionError(description);
    }
  }

  private static void checkException(Class<?> expectedClass, Runnable action) {
    try {
      action.run();
    } catch (RuntimeException exception) {
      Throwable cause = exception instanceof CompletionException ? exception.getCause() : exception;
      check(expectedClass.isInstance(cause), cause.toString());
      return;
    }
    check(false, "there was no " + expectedClass);
  }

  private static void checkInvalidArguments(Session session) {
    Request request = new Request().setField("java:kept", "a", "1");
    checkException(
        NullPointerException.class, () -> request.setField("java:kept", "a", (byte[]) null));
    checkException(NullPointerException.class, () -> request.setExpiry("java:kept", null));
    checkException(NullPointerException.class, () -> request.removeRange("java:kept", "a", null));
    checkException(
        IllegalArgumentException.class, () -> request.deleteField("java:kept", "\ud800a"));
    checkException(
        IllegalArgumentException.class, () -> request.deleteField("java:kept", "a\udc00"));
    request.setExpiry("java:kept", Duration.ofNanos(1)).getTimeToLive("java:kept");
    Reply reply = session.execute(request).join();
    check(reply.results().size() == 3, "a refused operation has remained");
    check(reply.results().get(2).getInteger().getAsLong() == 1, "a time to live was rounded to 0");
    checkException(TandemKVException.class,
        () -> session.execute(new Request().setExpiry("java:kept", Duration.ofNanos(-1))).join());
  }

  /** The sum of an increment is its request number only if the submissions keep their order. */
  private static void checkConcurrentSubmissions(Session session) {
    Request request = new Request(Consistency.CAUSAL).incrementField("java:count", "count", 1);
    Runnable submitRequests = () -> {
      for (int count = 0; count < 200; ++count) {
        PendingCall call = session.submit(request);
        long sum = call.getReply().join().results().get(0).getInteger().getAsLong();
        check(sum == call.getRequestNumber(), "requests ran out of order");
      }
    };
    IntStream.range(0, 8)
        .mapToObj(
            index -> CompletableFuture.runAsync(submitRequests, task -> new Thread(task).start()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static void checkNotificationTimeout(Client client) throws Exception {
    Session session = client.openSession();
    Request request = new Request().incrementField("java:polled", "count", 1);
    try (Subscription subscription = client.subscribeKey("java:polled")) {
      subscription.takeNotifications().join();
      CompletableFuture<List<Notification>> future = subscription.takeNotifications();
      try {
        future.get(1, TimeUnit.MILLISECONDS);
      } catch (TimeoutException exception) {
        session.execute(request).join();
      }
      while (!future.isDone()) {
        Thread.yield();
      }
      long firstIndex = subscription.takeNotifications().get(1, TimeUnit.MINUTES).get(0).index();
      session.execute(request).join();
      check(subscription.takeNotifications().join().get(0).index() > firstIndex,
          "a notification was repeated");
    }
  }

  /** The stage runs on the event thread, where its wait could never end. */
  private static void checkBlockingStage(Client client) {
    Session session = client.openSession();
    Request request = new Request().incrementField("java:watched", "count", 1);
    try (Subscription subscription = client.subscribeKey("java:watched")) {
      subscription.takeNotifications().join();
      CompletableFuture<Reply> stage = subscription.takeNotifications().thenApply(
          notifications -> session.execute(request).thenApply(reply -> reply).join());
      checkException(IllegalStateException.class, subscription::takeNotifications);
      session.execute(request).join();
      checkException(IllegalStateException.class, stage::join);
    }
  }
}
