package tandemkv;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * A future that either gets its outcome or is ended by the program, never both. So a cancellation
 * or {@code orTimeout} cannot discard notifications. Its completion delivers no interruption, since
 * its waiter may have timed out; a wait that throws the failure does.
 */
final class ReplyFuture<T> extends CompletableFuture<T> {
  private final AtomicBoolean isClaimed = new AtomicBoolean();
  // The last wait has ended without the outcome, and no stage receives it.
  private volatile boolean isAbandoned;

  /** Completes with the result or exception of getOutcome, which runs only if it will be used. */
  void deliverOutcome(Supplier<T> getOutcome) {
    if (claim()) {
      T value;
      try {
        value = getOutcome.get();
      } catch (TandemKVException failure) {
        super.completeExceptionally(failure);
        return;
      }
      super.complete(value);
    }
  }

  /** Returns true, once, if a wait has timed out and the program may still need the value. */
  boolean resumeAbandonedWait() {
    boolean wasAbandoned = isAbandoned;
    isAbandoned = false;
    return wasAbandoned && !isCompletedExceptionally();
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    return claim() ? super.cancel(mayInterruptIfRunning) : isCancelled();
  }

  @Override
  public boolean complete(T value) {
    return claim() && super.complete(value);
  }

  @Override
  public boolean completeExceptionally(Throwable exception) {
    return claim() && super.completeExceptionally(exception);
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    isAbandoned = false;
    return new ReplyFuture<>();
  }

  @Override
  public T join() {
    startWait();
    try {
      return super.join();
    } catch (CompletionException exception) {
      throw deliverCause(exception);
    }
  }

  @Override
  public T getNow(T valueIfAbsent) {
    return isDone() ? join() : valueIfAbsent;
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    startWait();
    try {
      return super.get();
    } catch (ExecutionException exception) {
      throw deliverCause(exception);
    } catch (InterruptedException exception) {
      isAbandoned = getNumberOfDependents() == 0;
      throw exception;
    }
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    startWait();
    try {
      return super.get(timeout, unit);
    } catch (ExecutionException exception) {
      throw deliverCause(exception);
    } catch (InterruptedException | TimeoutException exception) {
      isAbandoned = getNumberOfDependents() == 0;
      throw exception;
    }
  }

  private static <E extends Exception> E deliverCause(E exception) {
    if (exception.getCause() instanceof TandemKVException failure) {
      failure.deliverInterruption();
    }
    return exception;
  }

  private boolean claim() {
    return isClaimed.compareAndSet(false, true);
  }

  private void startWait() {
    if (!isDone() && Connection.isEventThread()) {
      throw new IllegalStateException(
          "a stage on the event thread must not wait; use an async stage");
    }
    isAbandoned = false;
  }
}
