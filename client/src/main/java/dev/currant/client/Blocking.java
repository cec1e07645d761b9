package dev.currant.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Turns an asynchronous call into a blocking one. */
final class Blocking {
  private Blocking() {}

  /** Waits without reacting to interrupts: the call's deadline bounds the wait. */
  static <T> T awaitResult(Supplier<CompletableFuture<T>> call) {
    try {
      return call.get().join();
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof CurrantException error) {
        throw error;
      }
      throw exception;
    }
  }
}
