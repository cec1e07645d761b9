package dev.currant.simulation.storage;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.LogBatch;
import dev.currant.core.spi.ReplicaLog;
import dev.currant.simulation.runtime.ProcessScheduler;
import dev.currant.simulation.runtime.SimulatedThread;
import dev.currant.simulation.runtime.SimulationContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One process's open data directory: the write-ahead log and the row store above a disk. */
public final class SimulatedStorage implements ReplicaLog {
  private final SimulationContext context;
  private final ProcessScheduler scheduler;
  private final StorageProfile profile;
  private final DiskConditions conditions;
  private final Disk disk;
  private final SimulatedThread ioThread;
  private final SimulatedRowStore rowStore;
  private @Nullable LogBatch batchInFlight;
  private boolean flushFailed;
  private long logPinEndNanos;
  private long throttleEndNanos;

  public SimulatedStorage(
      SimulationContext context,
      ProcessScheduler scheduler,
      StorageProfile profile,
      DiskConditions conditions,
      Disk disk) {
    this.context = context;
    this.scheduler = scheduler;
    this.profile = profile;
    this.conditions = conditions;
    this.disk = disk;
    this.ioThread = scheduler.createThread(0, () -> {});
    this.rowStore = new SimulatedRowStore(context, scheduler, ioThread, profile, conditions, disk);
  }

  @Override
  public void appendBatch(LogBatch batch, Runnable onDurable) {
    scheduler.passPreemptionPoint();

    if (batchInFlight != null) {
      throw new IllegalStateException("appendBatch was called with a batch in flight");
    }
    batchInFlight = batch;
    throttleEndNanos = context.getNowNanos() + conditions.throttleNanos;
    long flushNanos = profile.flushNanos() / 2 + context.drawUpTo(profile.flushNanos());
    context
        .events()
        .scheduleAfter(flushNanos + conditions.throttleNanos, () -> finishFlush(batch, onDurable));
  }

  private void finishFlush(LogBatch batch, Runnable onDurable) {
    if (scheduler.isKilled() || flushFailed) {
      return;
    }
    batchInFlight = null;
    disk.persistBatch(batch);
    if (context.getNowNanos() >= logPinEndNanos
        && context.drawBoolean(profile.truncateProbability())) {
      disk.truncateLog();
    }
    ioThread.execute(onDurable);
  }

  /** Keeps the whole log until {@code endNanos}, for the replay that follows a snapshot. */
  public void pinLogUntil(long endNanos) {
    logPinEndNanos = endNanos;
  }

  /** Makes the flush in progress, or else the next one, fail: it never reports completion. */
  public void failFlush() {
    flushFailed = true;
  }

  /** Returns until when a throttle delays the latest flush, which may be after the fault's end. */
  public long getThrottleEndNanos() {
    return throttleEndNanos;
  }

  public boolean hasFlushFailed() {
    return flushFailed;
  }

  /** Decides which unsynced data the disk keeps when the process ends. */
  public void settleUnsyncedData() {
    if (batchInFlight != null && context.drawBoolean(0.3)) {
      disk.persistBatch(batchInFlight);
    }
    double survivalProbability = context.drawBoolean(0.7) ? 0 : context.random().nextDouble();
    RowTable rows = rowStore.getVisibleRows();
    for (int keyIndex = 0; keyIndex < rows.getKeyCount(); keyIndex++) {
      Entry row = rows.getRow(keyIndex);
      if (row != null && context.drawBoolean(survivalProbability)) {
        disk.persistRow(row);
      }
    }
  }

  /** Makes the rows of a snapshot chunk durable and visible. */
  public void importRows(List<Entry> rows) {
    for (Entry row : rows) {
      disk.persistRow(row);
      rowStore.importRow(row);
    }
    rowStore.removeTombstones();
  }

  public Disk getDisk() {
    return disk;
  }

  public SimulatedRowStore getRowStore() {
    return rowStore;
  }
}
