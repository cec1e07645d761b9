package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.Replica;
import dev.currant.core.api.ReplicaReader;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Entry;
import dev.currant.protocol.ErrorCode;
import dev.currant.simulation.network.Link;
import dev.currant.simulation.runtime.EventQueue;
import dev.currant.simulation.runtime.MachineClock;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.runtime.Trace;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.storage.Disk;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A shard without traffic, which a test drives step by step. */
final class ScriptedShard {
  private static final long TIMEOUT_NANOS = 20 * SECOND;

  private final EventQueue events = new EventQueue();
  private final Shard shard;

  /** Returns once every node serves. */
  ScriptedShard(Scenario scenario) {
    SimulationContext context =
        new SimulationContext(events, new SplittableRandom(1), new Trace(events, null));
    shard = new Cluster(context, scenario).getShard(0);
    runUntilServing();
  }

  static <T> RequestCallback<T> createCallback(CompletableFuture<T> outcome) {
    return new RequestCallback<>() {
      @Override
      public void onSuccess(T result) {
        outcome.complete(result);
      }

      @Override
      public void onFailure(ErrorCode code, String message) {
        outcome.completeExceptionally(new IllegalStateException(code + " " + message));
      }
    };
  }

  void runFor(long durationMillis) {
    events.runUntil(events.getNowNanos() + durationMillis * MILLISECOND);
  }

  void runUntil(BooleanSupplier condition) {
    runUntil(condition, MILLISECOND);
  }

  /**
   * As {@link #runUntil(BooleanSupplier)}, but returns before a flush that has just begun can end.
   */
  void runStepwiseUntil(BooleanSupplier condition) {
    runUntil(condition, MILLISECOND / 20);
  }

  private void runUntil(BooleanSupplier condition, long stepNanos) {
    long deadlineNanos = events.getNowNanos() + TIMEOUT_NANOS;
    while (!condition.getAsBoolean()) {
      assertThat(events.getNowNanos()).as("time while waiting").isLessThan(deadlineNanos);
      events.runUntil(events.getNowNanos() + stepNanos);
    }
  }

  void runUntilServing() {
    runUntil(() -> shard.getNodes().stream().allMatch(Node::isServing));
  }

  <T> T awaitSuccess(CompletableFuture<T> outcome) {
    runUntil(outcome::isDone);
    assertThat(outcome).isCompleted();
    return outcome.join();
  }

  CompletableFuture<Long> startWrite(
      int nodeIndex, int keyIndex, byte @Nullable [] value, RequestOptions options) {
    CompletableFuture<Long> outcome = new CompletableFuture<>();
    getReplica(nodeIndex).submitWrite(getKey(keyIndex), value, options, createCallback(outcome));
    return outcome;
  }

  /** Starts a write, and returns once its coordinator has queued it for the log but not sent it. */
  CompletableFuture<Long> startPendingWrite(
      int nodeIndex, int keyIndex, byte @Nullable [] value, RequestOptions options) {
    CompletableFuture<Long> outcome = startWrite(nodeIndex, keyIndex, value, options);
    int previousCount;
    do {
      assertThat(outcome).isNotDone();
      previousCount = getPendingCount(nodeIndex);
      events.runUntil(events.getNowNanos() + MILLISECOND / 100);
    } while (getPendingCount(nodeIndex) <= previousCount);
    return outcome;
  }

  int getPendingCount(int nodeIndex) {
    return Integer.parseInt(getReplica(nodeIndex).describeStatus().get("pending_entries"));
  }

  /** Writes through voter 0, and returns the version. */
  long writeKey(int keyIndex, byte @Nullable [] value) {
    return awaitSuccess(startWrite(0, keyIndex, value, new RequestOptions()));
  }

  CompletableFuture<ReadResult> startRead(int nodeIndex, int keyIndex, Executor readerThread) {
    RequestOptions options = new RequestOptions();
    options.confidence = 1;
    return startRead(nodeIndex, keyIndex, readerThread, options);
  }

  CompletableFuture<ReadResult> startRead(
      int nodeIndex, int keyIndex, Executor readerThread, RequestOptions options) {
    CompletableFuture<ReadResult> outcome = new CompletableFuture<>();
    ReplicaReader reader = getReplica(nodeIndex).createReader(readerThread);
    reader.beginPipeline();
    reader.readAsync(
        getKey(keyIndex), shard.getKeySpace().getSlot(keyIndex), options, createCallback(outcome));
    return outcome;
  }

  /** Changes the links from {@code nodeIndex} to every other node. */
  void changeLinksFrom(int nodeIndex, Consumer<Link> change) {
    listPeers(nodeIndex).forEach(peerIndex -> change.accept(getLink(nodeIndex, peerIndex)));
  }

  void changeLinksTo(int nodeIndex, Consumer<Link> change) {
    listPeers(nodeIndex).forEach(peerIndex -> change.accept(getLink(peerIndex, nodeIndex)));
  }

  void killNode(int nodeIndex, long downMillis) {
    getNode(nodeIndex).delayRestartUntil(events.getNowNanos() + downMillis * MILLISECOND);
    getNode(nodeIndex).killProcess();
  }

  /** Stops the node's threads and its monotonic clock, and returns at once. */
  void suspendNode(int nodeIndex, long durationMillis, boolean stopsWallClock) {
    long endNanos = events.getNowNanos() + durationMillis * MILLISECOND;
    getProcess(nodeIndex).getScheduler().pauseAllThreadsUntil(endNanos);
    getNode(nodeIndex).getClock().stopClocksUntil(endNanos, stopsWallClock);
  }

  /** Returns the node's version clock minus the true time. */
  long getClockLeadNanos(int nodeIndex) {
    return getReplica(nodeIndex).getShardClock() - MachineClock.EPOCH_NANOS - events.getNowNanos();
  }

  void restartWithDisk(int nodeIndex, Disk disk) {
    getNode(nodeIndex).rebootMachine();
    getNode(nodeIndex).replaceDisk(disk);
  }

  void pauseReplicaThread(int nodeIndex, long durationMillis) {
    getProcess(nodeIndex)
        .getReplicaThread()
        .pauseUntil(events.getNowNanos() + durationMillis * MILLISECOND);
  }

  void pauseCatchUp(int nodeIndex, long durationMillis) {
    getProcess(nodeIndex)
        .getCatchUpThread()
        .pauseUntil(events.getNowNanos() + durationMillis * MILLISECOND);
  }

  /** Returns the nodes whose store has a value of the key, after time for any rebuild. */
  List<Integer> listHoldersAfterRecovery(int keyIndex) {
    runFor(4000);
    runUntilServing();
    return IntStream.range(0, shard.getNodes().size())
        .filter(
            index -> {
              Entry row =
                  getProcess(index).getStorage().getRowStore().getVisibleRows().getRow(keyIndex);
              return row != null && row.getValue() != null;
            })
        .boxed()
        .toList();
  }

  byte[] getKey(int keyIndex) {
    return shard.getKeySpace().getKey(keyIndex);
  }

  Link getLink(int fromIndex, int toIndex) {
    return shard.getNetwork().getLink(fromIndex, toIndex);
  }

  Cluster getCluster() {
    return shard.getCluster();
  }

  Node getNode(int nodeIndex) {
    return shard.getNode(nodeIndex);
  }

  NodeProcess getProcess(int nodeIndex) {
    return Objects.requireNonNull(getNode(nodeIndex).getProcess());
  }

  Replica getReplica(int nodeIndex) {
    return getProcess(nodeIndex).getReplica();
  }

  private IntStream listPeers(int nodeIndex) {
    return IntStream.range(0, shard.getNodes().size()).filter(index -> index != nodeIndex);
  }
}
