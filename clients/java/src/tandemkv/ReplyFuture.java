package tandemkv;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * A future that either gets its outcome or is ended by the program, never both. So a cancellation
 * or {@code orTimeout} cannot discard an outcome that counts as delivered.
 */
final class ReplyFuture<T> extends CompletableFuture<T> {
  private final AtomicBoolean isClaimed = new AtomicBoolean();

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
    return new ReplyFuture<>();
  }

  @Override
  public T join() {
    checkWait();
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    checkWait();
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    checkWait();
    return super.get(timeout, unit);
  }

  private boolean claim() {
    return isClaimed.compareAndSet(false, true);
  }

  private void checkWait() {
    if (!isDone() && Connection.isEventThread()) {
      throw new IllegalStateException(
          "a stage on the event thread must not wait; use an async stage");
    }
  }
}
