package dev.currant.simulation.importer;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;

import dev.currant.client.CurrantClient;
import dev.currant.client.CurrantException;
import dev.currant.client.internal.MultiplexingClient;
import dev.currant.client.internal.platform.ClientClock;
import dev.currant.client.internal.platform.IoThread;
import dev.currant.client.internal.platform.Platform;
import dev.currant.client.internal.system.Blocking;
import dev.currant.simulation.check.Violation;
import dev.currant.simulation.javaclient.ClientMachine;
import dev.currant.simulation.server.Coroutine;
import dev.currant.simulation.server.ServerCluster;
import dev.currant.transfer.TransferRuntime;
import java.net.InetSocketAddress;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A process with a Java client, whose main thread blocks in virtual time. */
final class BlockingProcess implements Platform, TransferRuntime {
  private static final long QUEUE_POLL_INTERVAL_NANOS = 10 * MILLISECOND;

  /** Exceeds the deadline of every call. */
  private static final long CALL_TIMEOUT_NANOS = 60 * SECOND;

  private final ClientMachine machine;
  private final Coroutine mainThread;

  BlockingProcess(ServerCluster cluster) {
    // A preempted I/O thread could hold a monitor, on which the main thread would really block.
    machine =
        new ClientMachine(
            cluster, cluster.drawMachine().getRegionIndex(), /* meanPointsPerPreemption= */ 0);
    mainThread = cluster.createCoroutine();
  }

  /** Connects a client, and runs {@code main} with it. */
  void startMain(Consumer<CurrantClient> main) {
    mainThread.startBody(
        () -> {
          CurrantClient client = connectClient();
          main.accept(client);
          client.close();
        });
  }

  /** Call it from another thread than the main one. */
  void killProcess() {
    machine.killProcess();
    mainThread.stopBody();
  }

  private CurrantClient connectClient() {
    while (true) {
      try {
        return awaitResult(
            MultiplexingClient.connectAsync(
                machine.drawSettings(/* nearCacheProbability= */ 0), this));
      } catch (CurrantException _) {
        sleepNanos(100 * MILLISECOND);
      }
    }
  }

  @Override
  public void awaitCompletion(CompletableFuture<?> future) {
    var _ = future.whenComplete((_, _) -> mainThread.signalChange());
    if (!mainThread.awaitCondition(future::isDone, CALL_TIMEOUT_NANOS)) {
      throw new Violation("LATE_REPLY", "a blocking call has not returned after 60 s");
    }
  }

  @Override
  public <T> T awaitResult(CompletableFuture<T> future) {
    awaitCompletion(future);
    return Blocking.awaitResult(() -> future);
  }

  @Override
  public <T> @Nullable T pollQueue(BlockingQueue<T> queue, long timeoutNanos) {
    for (long remainingNanos = timeoutNanos;
        queue.isEmpty() && remainingNanos > 0;
        remainingNanos -= QUEUE_POLL_INTERVAL_NANOS) {
      sleepNanos(Math.min(remainingNanos, QUEUE_POLL_INTERVAL_NANOS));
    }
    return queue.poll();
  }

  @Override
  public void sleepNanos(long durationNanos) {
    var _ = mainThread.awaitCondition(() -> durationNanos <= 0, durationNanos);
  }

  @Override
  public long getWallNanos() {
    return machine.getWallMillis() * MILLISECOND;
  }

  @Override
  public String createRunId() {
    return Long.toHexString(machine.getRandom().nextLong());
  }

  @Override
  public long getMonotonicNanos() {
    return machine.getNanos();
  }

  @Override
  public boolean allowsReadAhead() {
    return false;
  }

  @Override
  public ClientClock getClock() {
    return machine;
  }

  @Override
  public Random getRandom() {
    return machine.getRandom();
  }

  @Override
  public InetSocketAddress resolveAddress(String host, int port) {
    return machine.resolveAddress(host, port);
  }

  @Override
  public IoThread createIoThread(String name) {
    return machine.createIoThread(name);
  }
}
