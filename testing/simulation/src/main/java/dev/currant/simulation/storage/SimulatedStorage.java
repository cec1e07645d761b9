package dev.currant.simulation.storage;

import dev.currant.core.move.SlotCopies;
import dev.currant.core.move.SlotManifest;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.LogBatch;
import dev.currant.core.spi.ReplicaLog;
import dev.currant.protocol.Slots;
import dev.currant.simulation.runtime.ProcessScheduler;
import dev.currant.simulation.runtime.SimulatedThread;
import dev.currant.simulation.runtime.SimulationContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One process's open data directory: the write-ahead log and the row store above a disk. */
public final class SimulatedStorage implements ReplicaLog, SlotCopies.Store {
  private final SimulationContext context;
  private final ProcessScheduler scheduler;
  private final StorageProfile profile;
  private final DiskConditions conditions;
  private final Disk disk;
  private final Consumer<LogBatch> batchListener;
  private final SimulatedThread ioThread;
  private final SimulatedRowStore rowStore;
  private final SlotCopies slotCopies;

  private final List<Consumer<LogBatch>> nextBatchListeners = new ArrayList<>();
  private @Nullable LogBatch batchInFlight;
  private boolean flushFailed;
  private boolean isProofWithdrawn;
  private long logPinEndNanos;
  private long throttleEndNanos;

  public SimulatedStorage(
      SimulationContext context,
      ProcessScheduler scheduler,
      StorageProfile profile,
      DiskConditions conditions,
      Disk disk,
      Consumer<LogBatch> batchListener) {
    this.context = context;
    this.scheduler = scheduler;
    this.profile = profile;
    this.conditions = conditions;
    this.disk = disk;
    this.batchListener = batchListener;
    this.ioThread = scheduler.createThread(0, () -> {});
    this.slotCopies = new SlotCopies(disk.getManifest(), this, this::executeOnDisk);
    this.rowStore =
        new SimulatedRowStore(context, scheduler, ioThread, profile, conditions, disk, slotCopies);
    disk.getControlRows().forEach(slotCopies::installControlRow);
    var _ = slotCopies.deferRows(listReplayableRows());
    try {
      slotCopies.awaitDeletion();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** {@link Disk} keeps the log's rows with the store's, but a deletion of slots spares the log. */
  private List<Entry> listReplayableRows() {
    BitSet slots = new BitSet();
    IntStream.range(0, Slots.SLOT_COUNT).filter(slotCopies::defersRows).forEach(slots::set);
    return disk.copyCommittedRows().listRows(slots).stream()
        .filter(row -> !slotCopies.getManifest().isObsolete(row))
        .toList();
  }

  @Override
  public void installRow(Entry row) {
    rowStore.importRow(row);
  }

  @Override
  public void writeManifest(SlotManifest manifest, BitSet deletedSlots) {
    RowTable rows = rowStore.getVisibleRows();
    rows.deleteRows(deletedSlots);
    List<Entry> replayableRows = listReplayableRows();
    disk.deleteRows(deletedSlots);
    replayableRows.forEach(disk::persistRow);

    persistVisibleRows(1);
    disk.writeManifest(manifest);
  }

  private void executeOnDisk(Runnable task) {
    long delayNanos = conditions.throttleNanos + context.drawUpTo(4 * profile.flushNanos());
    context.events().scheduleAfter(delayNanos, () -> ioThread.execute(task));
  }

  private void persistBatch(LogBatch batch) {
    batchListener.accept(batch);
    // Recovery skips a logged row that is obsolete under the stored manifest and the later control
    // rows.
    disk.persistBatch(
        batch,
        row -> disk.getManifest().isObsolete(row) && slotCopies.getManifest().isObsolete(row));
    if (isProofWithdrawn) {
      disk.discardCompletenessProof();
    }
  }

  public SlotCopies getSlotCopies() {
    return slotCopies;
  }

  /** Passes the next batch that the replica appends, if there is one, to {@code listener}. */
  public void observeNextBatch(Consumer<LogBatch> listener) {
    nextBatchListeners.add(listener);
  }

  @Override
  public void appendBatch(LogBatch batch, Runnable onDurable) {
    scheduler.passPreemptionPoint();

    if (batchInFlight != null) {
      throw new IllegalStateException("appendBatch was called with a batch in flight");
    }
    batchInFlight = batch;
    nextBatchListeners.forEach(listener -> listener.accept(batch));
    nextBatchListeners.clear();

    throttleEndNanos = context.getNowNanos() + conditions.throttleNanos;
    long flushNanos = profile.flushNanos() / 2 + context.drawUpTo(profile.flushNanos());
    context
        .events()
        .scheduleAfter(flushNanos + conditions.throttleNanos, () -> finishFlush(batch, onDurable));
  }

  @Override
  public void setIsolationClock(long clock) {
    if (!scheduler.isKilled()) {
      disk.setIsolationClock(clock);
    }
  }

  @Override
  public void withdrawCompletenessProof() {
    isProofWithdrawn = true;
    disk.discardCompletenessProof();
  }

  private void finishFlush(LogBatch batch, Runnable onDurable) {
    if (scheduler.isKilled() || flushFailed) {
      return;
    }
    batchInFlight = null;
    persistBatch(batch);
    if (context.getNowNanos() >= logPinEndNanos
        && context.drawBoolean(profile.truncateProbability())) {
      disk.truncateLog();
    }
    ioThread.execute(onDurable);
  }

  /** Keeps the whole log for {@code durationNanos}, for the replay that follows a snapshot. */
  public void pinLogFor(long durationNanos) {
    logPinEndNanos = context.getNowNanos() + durationNanos;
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
      persistBatch(batchInFlight);
    }
    persistVisibleRows(context.drawBoolean(0.7) ? 0 : context.random().nextDouble());
  }

  private void persistVisibleRows(double survivalProbability) {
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
