package dev.currant.core.gate;

import dev.currant.core.api.ReaderTimer;
import dev.currant.core.api.ReplicaReader;
import dev.currant.core.estimator.Estimator;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.replication.EntryTable;
import dev.currant.protocol.ReadPath;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Creates the readers of one replica and sums their counters. Thread-safe. */
public final class ReaderFactory {
  final LocalReplica local;
  final EntryTable table;
  final Gate gate;
  final ReadCoordinator coordinator;
  final Estimator estimator;

  /** Gets the key of a row that is past a deadline which is not final. Thread-safe. */
  final Consumer<byte[]> expiryRequester;

  private final List<ReadCounters> readerCounters = new CopyOnWriteArrayList<>();

  public ReaderFactory(
      LocalReplica local,
      EntryTable table,
      Gate gate,
      ReadCoordinator coordinator,
      Estimator estimator,
      Consumer<byte[]> expiryRequester) {
    this.expiryRequester = expiryRequester;
    this.local = local;
    this.table = table;
    this.gate = gate;
    this.coordinator = coordinator;
    this.estimator = estimator;
  }

  public ReplicaReader createReader(Executor readerExecutor) {
    return createReader(
        readerExecutor,
        (task, delayNanos) ->
            coordinator.awaitProgress(
                gate.getSnapshot(),
                local.getNowNanos() + delayNanos,
                () -> readerExecutor.execute(task)));
  }

  public ReplicaReader createReader(Executor readerExecutor, ReaderTimer readerTimer) {
    ReadCounters counters = new ReadCounters();
    readerCounters.add(counters);
    return new GatedReader(new ReaderContext(this, counters, readerExecutor, readerTimer));
  }

  public long getAnswerCount(ReadPath path) {
    return readerCounters.stream().mapToLong(counters -> counters.getAnswerCount(path)).sum();
  }

  public long getTotalAnswerCount() {
    return Arrays.stream(ReadPath.values()).mapToLong(this::getAnswerCount).sum();
  }

  /** Returns how many reads of keys without a hold of their own the estimator would refuse. */
  public long getRefusalCount() {
    return readerCounters.stream().mapToLong(ReadCounters::getRefusalCount).sum();
  }

  /** Returns how many reads have had to wait for more replicas since the start. */
  public long getTotalWaitCount() {
    return readerCounters.stream().mapToLong(ReadCounters::getTotalWaitCount).sum();
  }

  public long getWaitingCount() {
    return readerCounters.stream().mapToLong(ReadCounters::getWaitingCount).sum();
  }

  public long getFailureCount() {
    return readerCounters.stream().mapToLong(ReadCounters::getFailureCount).sum();
  }
}
