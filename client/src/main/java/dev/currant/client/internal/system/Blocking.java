package dev.currant.client.internal.system;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Turns an asynchronous call into a blocking one. */
public final class Blocking {
  private Blocking() {}

  /** Refuses to block an I/O thread, which would wait for a reply that only it can read. */
  public static void checkBlockingAllowed() {
    if (isClientThread()) {
      throw new IllegalStateException(
          "blocking call on a client I/O thread; use an asynchronous call or setCallbackExecutor");
    }
  }

  /** Waits without reacting to interrupts: the call's deadline bounds the wait. */
  public static <T> T awaitResult(Supplier<CompletableFuture<T>> call) {
    checkBlockingAllowed();
    try {
      return call.get().join();
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof RuntimeException error) {
        throw error;
      }
      throw exception;
    }
  }

  public static boolean isClientThread() {
    Thread thread = Thread.currentThread();
    return thread instanceof SelectorThread || thread instanceof ExpiryThread;
  }
}
