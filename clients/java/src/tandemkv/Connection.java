package tandemkv;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Passes commands to the library, and its events to their calls. Its monitor guards the mutable
 * fields, and the state of sessions.
 */
final class Connection {
  static final Encoder NOTHING = new Encoder();
  private static final int MAX_SPARE_BYTES = 4 << 20;
  // It exceeds the library's wait for causal writes.
  private static final long STAGE_TIMEOUT_SECONDS = 3;

  private static final class EventThread extends Thread {
    EventThread(Runnable task) {
      super(task, "TandemKV events");
      setDaemon(true);
    }
  }

  final CompletableFuture<Void> closure = new ReplyFuture<>();
  private final long id = NativeLibrary.createClient(BatchVersion.VALUE);
  private final Consumer<Event> handleReport;
  private final ExecutorService reportExecutor = Executors.newSingleThreadExecutor(task -> {
    Thread thread = new Thread(task, "TandemKV callbacks");
    thread.setDaemon(true);
    return thread;
  });
  private final Thread eventThread = new EventThread(this::runEventThread);
  private final Map<Long, PendingCall> calls = new ConcurrentHashMap<>();
  private Encoder commands = new Encoder();
  private Encoder spareCommands = new Encoder();
  private boolean isSubmitting;
  private boolean isClosed;
  private long lastCallId;

  Connection(Consumer<Event> handleReport) {
    if (id == 0) {
      throw NativeLibrary.getLastError();
    }
    this.handleReport = handleReport;
    eventThread.start();
  }

  static boolean isEventThread() {
    return Thread.currentThread() instanceof EventThread;
  }

  /**
   * Also returns if a stage blocks the event thread, since the stage may wait for the caller, as
   * System.exit does for a shutdown hook. The library finishes the close without that thread.
   */
  void waitForClosure() {
    do {
      closure.copy().completeOnTimeout(null, STAGE_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    } while (!closure.isDone() && eventThread.getState() == Thread.State.RUNNABLE);
  }

  /** This and appendCall need the monitor, and submitCommands must follow without it. */
  void appendCommand(int kind, long callId, long targetId, Encoder options, Encoder data) {
    // After this, no exception can leave a part of the command behind.
    commands.reserve(5L * Long.BYTES + options.getSize() + data.getSize());
    commands.writeNumber(kind).writeNumber(callId).writeNumber(targetId);
    commands.writeBytes(options).writeBytes(data);
  }

  void appendCall(PendingCall call, int kind, long targetId, Encoder options, Encoder data) {
    if (isClosed) {
      call.complete(makeClosedEvent());
      return;
    }
    appendCommand(kind, ++lastCallId, targetId, options, data);
    calls.put(lastCallId, call);
  }

  /** One thread at a time submits for all, which keeps the order and makes batches under load. */
  void submitCommands() {
    Encoder batch = null;
    while (true) {
      synchronized (this) {
        if (batch != null) {
          batch.clear();
          spareCommands = batch.getBuffer().length <= MAX_SPARE_BYTES ? batch : new Encoder();
          isSubmitting = false;
        }
        if (isSubmitting || commands.getSize() == 0) {
          return;
        }
        isSubmitting = true;
        batch = commands;
        commands = spareCommands;
      }
      if (!NativeLibrary.submitBatch(id, batch.getBuffer(), batch.getSize())) {
        throw new AssertionError(NativeLibrary.getLastError());
      }
    }
  }

  void sendCommand(int kind, long targetId, Encoder data) {
    synchronized (this) {
      appendCommand(kind, 0, targetId, NOTHING, data);
    }
    submitCommands();
  }

  PendingCall startCall(int kind, long targetId, Encoder options, Encoder data) {
    PendingCall call = new PendingCall(null);
    synchronized (this) {
      appendCall(call, kind, targetId, options, data);
    }
    submitCommands();
    return call;
  }

  private static Event makeClosedEvent() {
    return makeFailureEvent(ErrorCode.UNAVAILABLE, "the client was closed");
  }

  private static Event makeFailureEvent(ErrorCode code, String message) {
    TandemKVException failure = new TandemKVException(code, message);
    return new Event(EventKind.REPLY, 0, 0, "", null, failure, List.of(), List.of());
  }

  private void runEventThread() {
    Supplier<Event> makeOutcome = Connection::makeClosedEvent;
    try {
      receiveEvents();
    } catch (RuntimeException | Error exception) {
      // Such as a reply that does not fit the heap. Its batch may have had other calls' replies.
      makeOutcome = ()
          -> makeFailureEvent(ErrorCode.INDETERMINATE,
              "the client was closed, since it lost replies to " + exception);
      throw exception;
    } finally {
      finishClose(makeOutcome);
    }
  }

  private void receiveEvents() {
    while (true) {
      Decoder reader = new Decoder(NativeLibrary.takeBatch(id));
      while (!reader.isAtEnd()) {
        Event event = reader.readEvent();
        if (event.kind() == EventKind.REPLY) {
          calls.get(event.callId()).complete(event);
          calls.remove(event.callId());
        } else if (event.kind() == EventKind.CLOSED) {
          return;
        } else {
          reportExecutor.execute(() -> runReport(event));
        }
      }
    }
  }

  private void finishClose(Supplier<Event> makePendingCallOutcome) {
    synchronized (this) {
      isClosed = true;
    }
    NativeLibrary.freeClient(id);
    reportExecutor.shutdown();
    calls.values().forEach(call -> call.complete(makePendingCallOutcome.get()));
    calls.clear();
    closure.complete(null);
  }

  private void runReport(Event report) {
    String failure = "";
    try {
      handleReport.accept(report);
    } catch (Throwable exception) {
      failure = exception.toString();
    }
    sendCommand(
        CommandKind.FINISH_REPORT, 0, new Encoder(failure.getBytes(StandardCharsets.UTF_8)));
  }
}
