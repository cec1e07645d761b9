package dev.currant.client.internal.system;

import dev.currant.client.internal.platform.ClientClock;
import dev.currant.client.internal.platform.IoThread;
import dev.currant.client.internal.platform.Platform;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The JDK's clocks, threads, sockets and randomness. */
public final class SystemPlatform implements Platform, ClientClock {
  private final AddressResolver resolver = new AddressResolver();
  private final long offsetNanos =
      ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()) - System.nanoTime();

  @Override
  public long getNanos() {
    return System.nanoTime() + offsetNanos;
  }

  @Override
  public long getWallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public ClientClock getClock() {
    return this;
  }

  @Override
  public Random getRandom() {
    return ThreadLocalRandom.current();
  }

  @Override
  public InetSocketAddress resolveAddress(String host, int port) {
    return resolver.resolveAddress(host, port);
  }

  @Override
  public void expireAddress(String host) {
    resolver.expireAddress(host);
  }

  @Override
  public <T> T awaitResult(CompletableFuture<T> future) {
    return Blocking.awaitResult(() -> future);
  }

  @Override
  public IoThread createIoThread(String name) throws IOException {
    return new SelectorThread(name, this);
  }

  @Override
  public <T> @Nullable T pollQueue(BlockingQueue<T> queue, long timeoutNanos)
      throws InterruptedException {
    return queue.poll(timeoutNanos, TimeUnit.NANOSECONDS);
  }
}
