package dev.currant.transfer;

import dev.currant.client.CurrantException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Repeats idempotent calls while the cluster is overloaded or failing over. */
final class CallRetrier {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final TransferRuntime runtime;

  CallRetrier(TransferRuntime runtime) {
    this.runtime = runtime;
  }

  <T> T retryAsyncCall(String description, Supplier<CompletableFuture<T>> call)
      throws IOException, InterruptedException {
    return retryCall(description, () -> awaitResult(call.get()));
  }

  /** Waits for one attempt, and throws its {@link CurrantException}. */
  <T> T awaitResult(CompletableFuture<T> attempt) {
    runtime.awaitCompletion(attempt);
    try {
      return attempt.join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof CurrantException error ? error : exception;
    }
  }

  /** {@code description} is the subject of the error message after the timeout. */
  <T> T retryCall(String description, Supplier<T> call) throws IOException, InterruptedException {
    long startNanos = runtime.getMonotonicNanos();
    while (true) {
      try {
        return call.get();
      } catch (CurrantException.BusyException
          | CurrantException.DeadlineException
          | CurrantException.UnavailableException
          | CurrantException.UnknownOutcomeException exception) {
        if (runtime.getMonotonicNanos() - startNanos > RETRY_TIMEOUT.toNanos()) {
          throw new IOException(
              "%s failed for %d s: %s"
                  .formatted(description, RETRY_TIMEOUT.toSeconds(), exception.getMessage()),
              exception);
        }
        runtime.sleepNanos(RETRY_DELAY.toNanos());
      }
    }
  }
}
