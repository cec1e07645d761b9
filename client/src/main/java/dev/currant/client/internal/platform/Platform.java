package dev.currant.client.internal.platform;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Everything nondeterministic that one client uses. A simulation implements it on one thread, with
 * virtual time and a seed.
 */
public interface Platform {
  ClientClock getClock();

  /** Returns the calling thread's source of random numbers. */
  Random getRandom();

  /** Looks up {@code host}, which may block. The result is unresolved if the lookup fails. */
  InetSocketAddress resolveAddress(String host, int port);

  /** Makes the next {@link #resolveAddress} of {@code host} bypass the cache, if there is one. */
  default void expireAddress(String host) {}

  IoThread createIoThread(String name) throws IOException;

  /** Blocks an application's thread until {@code future} is complete, and throws its failure. */
  <T> T awaitResult(CompletableFuture<T> future);

  /**
   * Blocks an application's thread, as {@link BlockingQueue#poll(long,
   * java.util.concurrent.TimeUnit)} does.
   */
  <T> @Nullable T pollQueue(BlockingQueue<T> queue, long timeoutNanos) throws InterruptedException;
}
