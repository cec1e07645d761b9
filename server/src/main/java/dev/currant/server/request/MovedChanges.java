package dev.currant.server.request;

import dev.currant.core.spi.Entry;
import dev.currant.protocol.ChangeCursor.Range;
import dev.currant.protocol.ChangePosition;
import dev.currant.protocol.JobKeys;
import dev.currant.storage.log.ChangeReader;
import dev.currant.storage.rows.RowCodec;
import dev.currant.storage.rows.RowScanner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Reads the changes of a range that has moved to this shard since its position, up to the handoff.
 * Without a move since, it scans the rows of a range whose logs were all replaced. Its methods run
 * on a worker thread. See journal/changes-feed.md.
 *
 * @param epoch that of the move to this shard
 */
record MovedChanges(LocalReplicaView replica, Range range, int epoch) {
  /** The {@code logId} of a position whose {@code batchClock} is a row position. */
  private static final long SCAN_LOG_ID = -1;

  /** Keeps the pass at this range. */
  private static final long OPEN_END_CLOCK = Long.MAX_VALUE;

  record Page(List<Entry> rows, Range nextRange) {}

  boolean isScanning() {
    return range.position().logId() == SCAN_LOG_ID;
  }

  /**
   * Replaces the rows of a page from the former owner's log by the current ones. Returns nothing if
   * these exceed the size of a page.
   */
  Optional<Page> lookUpRows(ChangeReader.Page logged) throws IOException {
    List<Entry> rows = new ArrayList<>();
    long sizeBytes = 0;
    for (Entry change : logged.rows()) {
      if (sizeBytes >= RowScanner.MAX_PAGE_BYTES) {
        return Optional.empty();
      }
      rows.add(
          applyPurgeBound(replica.instance().storage().changeReader().peekRow(change.getKey())));
      sizeBytes += rows.getLast().getSizeBytes();
    }
    ChangePosition position = logged.position();
    return Optional.of(
        new Page(
            rows,
            position.sinceClock() >= getHandoffClock()
                ? createRangeAt(getHandoffClock())
                : range.withPosition(range.epoch(), position.withEndClock(OPEN_END_CLOCK))));
  }

  /**
   * Without that log, every row and tombstone counts as changed. Returns nothing if a delete that
   * the reader lacks may have been purged.
   */
  Optional<Page> scanRows(int rowLimit) throws IOException {
    ChangePosition position = range.position();
    // After another move, the log of the owner in between is not read.
    long scannedEnd = isScanning() && position.entryCount() == epoch ? position.batchClock() : 0;
    long end = RowCodec.getSlotPosition(range.endSlot());
    long coveredClock = findCoveredClock();
    List<Entry> rows = new ArrayList<>();
    long next =
        replica
            .instance()
            .storage()
            .scanner()
            .visitPage(
                Math.clamp(scannedEnd, RowCodec.getSlotPosition(range.firstSlot()), end),
                end,
                rowLimit,
                RowScanner.MAX_PAGE_BYTES,
                row -> rows.add(applyPurgeBound(row.toEntry())));
    rows.removeIf(row -> JobKeys.isJobKey(row.getKey()));
    long purgedClock =
        IntStream.range(range.firstSlot(), range.endSlot())
            .mapToLong(replica.slots()::getInheritedReaderClock)
            .reduce(replica.instance().replica().getPurgeBound(), Math::max);
    if (position.sinceClock() < purgedClock
        || (range.epoch() == epoch
            && replica.instance().storage().changeReader().mayLackDeletesAfter(position))) {
      return Optional.empty();
    }
    ChangePosition scanned =
        new ChangePosition(position.sinceClock(), SCAN_LOG_ID, next, 0, epoch, coveredClock);
    return Optional.of(
        new Page(
            rows,
            next == end
                ? createRangeAt(coveredClock)
                : range.withPosition(range.epoch(), scanned)));
  }

  /** Gives a key without a value the version that a read reports. */
  private Entry applyPurgeBound(Entry row) {
    long bound =
        Math.max(
            replica.slots().getInheritedPurgeBound(row.getSlot()),
            replica.instance().replica().getPurgeBound());
    return applyPurgeBound(row, bound);
  }

  static Entry applyPurgeBound(Entry row, long bound) {
    return row.getValue() == null && row.getVersion() < bound ? row.withVersion(bound) : row;
  }

  /** Returns the clock from which the log continues after a scan. Call it before reading rows. */
  private long findCoveredClock() {
    if (range.epoch() != epoch) {
      return getHandoffClock();
    }
    long installedThrough = replica.instance().storage().changeReader().getInstalledThrough();
    return isScanning()
        ? Math.min(range.position().endClock(), installedThrough)
        : installedThrough;
  }

  private Range createRangeAt(long sinceClock) {
    return range.withPosition(epoch, new ChangePosition(sinceClock, 0, 0, 0, 0, OPEN_END_CLOCK));
  }

  private long getHandoffClock() {
    return replica.slots().getHandoffClock(range.firstSlot());
  }
}
