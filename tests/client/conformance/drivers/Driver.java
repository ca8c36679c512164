import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import tandemkv.Change;
import tandemkv.Client;
import tandemkv.ClientOptions;
import tandemkv.Consistency;
import tandemkv.Field;
import tandemkv.Item;
import tandemkv.Notification;
import tandemkv.PendingCall;
import tandemkv.Range;
import tandemkv.Reply;
import tandemkv.Request;
import tandemkv.Result;
import tandemkv.Session;
import tandemkv.Subscription;
import tandemkv.TandemKVException;

/** The driver of the Java client. driver.py describes the protocol. */
final class Driver {
  private static final Reply EMPTY_REPLY = new Reply(0, List.of(), false, false);

  private final Map<String, Session> sessions = new HashMap<>();
  private final Map<String, PendingCall> calls = new HashMap<>();
  private final Map<String, Subscription> subscriptions = new HashMap<>();
  private final Map<String, Queue<Notification>> notifications = new HashMap<>();
  private final List<Object> reports = new CopyOnWriteArrayList<>();
  private volatile Client client;

  public static void main(String[] arguments) throws Exception {
    Driver driver = new Driver();
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      Object response;
      try {
        response = driver.runCommand(line.split(" "));
      } catch (CancellationException exception) {
        response = List.of("cancelled");
      } catch (CompletionException exception) {
        Throwable cause = exception.getCause();
        response =
            cause instanceof TimeoutException ? List.of("cancelled") : (TandemKVException) cause;
      }
      System.out.println(formatJson(response));
    }
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  private static byte[] parseBytes(String word) {
    return HexFormat.of().parseHex(word.substring(1));
  }

  private static String parseText(String word) {
    return new String(parseBytes(word), StandardCharsets.UTF_8);
  }

  /** Returns null if type does not fit word. */
  private static Object parseArgument(String word, Class<?> type, Object target)
      throws ReflectiveOperationException {
    String text = word.substring(1);
    switch (word.charAt(0)) {
      case 's':
        return type == String.class ? parseText(word) : null;
      case 'x':
        return type == byte[].class ? parseBytes(word) : null;
      case 'f':
        return Double.longBitsToDouble(Long.parseLong(text));
      case 'm':
        return Duration.ofMillis(Long.parseLong(text));
      case 'q':
        return target;
      case 'r':
        Object selection = Range.selectAll();
        for (String call : text.split(";")) {
          selection = invokeFunction(selection, call.split(":"));
        }
        return selection;
      default:
        if (type.isEnum()) {
          return type.getMethod("fromValue", long.class).invoke(null, Long.valueOf(text));
        }
        return type == int.class ? (Object) Integer.valueOf(text) : (Object) Long.valueOf(text);
    }
  }

  private static Object invokeFunction(Object target, String[] words)
      throws ReflectiveOperationException {
    for (Method method : target.getClass().getMethods()) {
      Object[] arguments = new Object[words.length - 1];
      if (method.getName().equalsIgnoreCase(words[0].replace("_", ""))
          && method.getParameterCount() == arguments.length) {
        for (int index = 0; index < arguments.length; ++index) {
          arguments[index] =
              parseArgument(words[index + 1], method.getParameterTypes()[index], target);
        }
        if (!Arrays.asList(arguments).contains(null)) {
          return method.invoke(target, arguments);
        }
      }
    }
    throw new NoSuchMethodException(words[0]);
  }

  private static Request parseRequest(String[] words) throws ReflectiveOperationException {
    Request request =
        new Request(words[3].equals("causal") ? Consistency.CAUSAL : Consistency.STRONG);
    for (int index = 4; index < words.length; ++index) {
      invokeFunction(request, words[index].split(","));
    }
    return request;
  }

  private static String formatList(Object... elements) {
    return Arrays.stream(elements)
        .map(Driver::formatJson)
        .collect(Collectors.joining(",", "[", "]"));
  }

  private static String formatJson(Object value) {
    if (value instanceof Reply reply) {
      return formatList("ok", reply.requestNumber(), reply.isRepeat(), reply.results());
    } else if (value instanceof TandemKVException failure) {
      return formatList("error", failure.getCode().getValue(), encodeText(failure.getMessage()),
          failure.getRequestNumber(), failure.isRepeat(), failure.getFailedOperationIndex(),
          failure.isInterruption(), failure.getLostWrites());
    } else if (value instanceof Result result) {
      return formatList(
          result.value(), result.isSkipped(), result.elements(), result.fields(), result.items());
    } else if (value instanceof Field field) {
      return formatList(field.name(), field.type().getValue(), field.value(), field.elements());
    } else if (value instanceof Item item) {
      return formatList(item.value(), item.score(), item.sequenceNumber());
    } else if (value instanceof Notification next) {
      return formatList(
          "notification", next.kind().getValue(), next.key(), next.index(), next.changes());
    } else if (value instanceof Change change) {
      return formatList(change.kind().getValue(), change.field(), change.value(), change.integer(),
          change.score());
    } else if (value instanceof List<?> list) {
      return formatList(list.toArray());
    } else if (value instanceof byte[] bytes) {
      return formatJson(HexFormat.of().formatHex(bytes));
    } else if (value instanceof Double score) {
      return formatJson(Double.doubleToRawLongBits(score));
    }
    return value instanceof String ? "\"" + value + "\"" : String.valueOf(value);
  }

  private static Reply makeTextReply(String text) {
    Result result = new Result(encodeText(text), false, List.of(), List.of(), List.of());
    return new Reply(0, List.of(result), false, false);
  }

  private static <T> T waitForFuture(CompletableFuture<T> future, String milliseconds) {
    if (milliseconds.equals("0")) {
      future.cancel(true);
    }
    return future.orTimeout(Long.parseLong(milliseconds), TimeUnit.MILLISECONDS).join();
  }

  private void addReport(String mode, Object... report) {
    if (mode.equals("close")) {
      client.close();
    }
    reports.add(List.of(report));
    if (mode.equals("throw")) {
      throw new IllegalStateException("callback failure");
    }
  }

  private Reply openClient(String[] words) {
    ClientOptions options = new ClientOptions()
                                .setDefaultTimeout(Duration.ofMillis(Long.parseLong(words[2])))
                                .setMaxPendingRequestCount(Integer.parseInt(words[3]))
                                .setCredentialsDirectory(Path.of(parseText(words[4])));
    String mode = words[5];
    if (!mode.equals("none")) {
      options.onLostWrites((session, lostWrites) -> addReport(mode, "lost", session, lostWrites));
      options.onResolved(
          (session, reply,
              failure) -> addReport(mode, "resolved", session, reply != null ? reply : failure));
      options.onWarning(message -> addReport(mode, "warning", encodeText(message)));
    }
    client = Client.open(parseText(words[1]), options).join();
    return EMPTY_REPLY;
  }

  private long addSession(Session session) {
    sessions.put(Long.toString(session.getId()), session);
    return session.getId();
  }

  private Object runCommand(String[] words) throws ReflectiveOperationException {
    switch (words[0]) {
      case "open":
        return openClient(words);
      case "open_session":
        return addSession(client.openSession());
      case "import_session":
        return addSession(client.importSession(parseText(words[1])).join());
      case "close_session":
        sessions.get(words[1]).close();
        return null;
      case "submit":
        calls.put(words[1], sessions.get(words[2]).submit(parseRequest(words)));
        return calls.get(words[1]).getRequestNumber();
      case "wait":
        return waitForFuture(calls.get(words[1]).getReply(), words[2]);
      case "execute":
        return waitForFuture(sessions.get(words[1]).execute(parseRequest(words)), words[2]);
      case "flush":
        sessions.get(words[1]).flushWrites().join();
        return EMPTY_REPLY;
      case "export":
        return makeTextReply(sessions.get(words[1]).exportToken().join());
      case "metrics":
        return makeTextReply(client.formatMetrics().join());
      case "subscribe":
        subscriptions.put(words[1], client.subscribeKey(parseBytes(words[2])));
        notifications.put(words[1], new ArrayDeque<>());
        return null;
      case "unsubscribe":
        subscriptions.get(words[1]).close();
        return null;
      case "next":
        Queue<Notification> queue = notifications.get(words[1]);
        if (queue.isEmpty()) {
          queue.addAll(waitForFuture(subscriptions.get(words[1]).takeNotifications(), words[2]));
        }
        return queue.poll();
      case "reports":
        return reports;
      case "close":
        client.close();
        return null;
      default:
        return timeSessions(words);
    }
  }

  private Object timeSessions(String[] words) {
    byte[] value = encodeText("x".repeat(Integer.parseInt(words[2])));
    long deadline = System.nanoTime() + 1_000_000 * Long.parseLong(words[3]);
    List<TimedSession> timedSessions = new ArrayList<>();
    for (int index = 0; index < Integer.parseInt(words[1]); ++index) {
      String key = "{" + words[4] + ":" + index + "}";
      timedSessions.add(new TimedSession(client.openSession(), key, value, deadline, index == 0));
    }
    if (timedSessions.size() == 1) {
      timedSessions.get(0).runBlocking();
    }
    timedSessions.forEach(TimedSession::runAsynchronously);
    long replyCount = timedSessions.stream().mapToLong(session -> session.replyCount.join()).sum();
    List<Long> latencies = timedSessions.get(0).latencies;
    latencies.sort(null);
    return List.of(replyCount, latencies.get(latencies.size() / 2));
  }

  private static final class TimedSession {
    final CompletableFuture<Long> replyCount = new CompletableFuture<>();
    final List<Long> latencies;
    private final Session session;
    private final String key;
    private final byte[] value;
    private final long deadline;
    private long count;
    private long start;

    TimedSession(Session session, String key, byte[] value, long deadline, boolean isSampled) {
      this.session = session;
      this.key = key;
      this.value = value;
      this.deadline = deadline;
      latencies = isSampled ? new ArrayList<>() : null;
    }

    void runBlocking() {
      while (isRunning()) {
        checkReply(session.execute(makeRequest()).join());
      }
    }

    void runAsynchronously() {
      if (!isRunning()) {
        session.close();
        replyCount.complete(count);
        return;
      }
      session.execute(makeRequest()).handle((reply, failure) -> {
        try {
          checkReply(reply);
          runAsynchronously();
        } catch (RuntimeException exception) {
          replyCount.completeExceptionally(failure != null ? failure : exception);
        }
        return null;
      });
    }

    private boolean isRunning() {
      start = System.nanoTime();
      return start < deadline;
    }

    private Request makeRequest() {
      if (count % 20 == 19) {
        return new Request()
            .incrementField(key, "coins", 1)
            .setIdempotencyKey(key + count, Duration.ofSeconds(10));
      }
      Request request = new Request(Consistency.CAUSAL);
      return count % 2 == 0 ? request.setField(key, "value", value)
                            : request.getField(key, "value");
    }

    private void checkReply(Reply reply) {
      byte[] result = reply.results().get(0).value();
      if (count % 20 != 19 && count % 2 == 1 && !Arrays.equals(result, value)) {
        throw new IllegalStateException("wrong value");
      }
      if (latencies != null) {
        latencies.add(System.nanoTime() - start);
      }
      ++count;
    }
  }
}
