package dev.currant.core.due;

import dev.currant.core.api.ReplicaConfig;
import dev.currant.core.hold.VoteHold;
import dev.currant.core.move.SlotCopies;
import dev.currant.core.spi.Payload;
import dev.currant.core.time.Times;
import dev.currant.core.time.WindowedMaximum;
import dev.currant.core.wire.HoldReport;
import dev.currant.protocol.Slots;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;

/**
 * Tells when a visible row is settled if its due time is unknown. The row's W votes precede its
 * installation. One hold later, its due time has passed, every promise made before those votes has
 * expired, and each copy needs a watermark that follows one of them. Written by the replica thread;
 * imports and the queries may use others. See journal/bug-35-reads-without-token.md.
 */
public final class RecentInstalls implements SlotCopies.ImportListener {

  private static final long MIN_WINDOW_NANOS = 100 * Times.MILLISECOND;

  /** Spans a heartbeat to every peer, unless the shard is idle. */
  private static final long PROMISE_WINDOW_NANOS = 15 * Times.MILLISECOND;

  /** Limits the effect of a corrupt report. No setting allows a longer hold. */
  private static final long MAX_REPORTED_HOLD_NANOS = 10 * Times.SECOND;

  private final AtomicLongArray installNanosBySlot = new AtomicLongArray(Slots.SLOT_COUNT);

  /** As {@link #installNanosBySlot}, for the rows that {@link RecentVersions} does not list. */
  private final AtomicLongArray unlistedNanosBySlot = new AtomicLongArray(Slots.SLOT_COUNT);

  /** The lowest unlisted version since all unlisted rows of the slot were last settled. */
  private final AtomicLongArray lowestVersionBySlot = new AtomicLongArray(Slots.SLOT_COUNT);

  /** The highest such version. Without it, a backfilled row would delay reads of all others. */
  private final AtomicLongArray highestVersionBySlot = new AtomicLongArray(Slots.SLOT_COUNT);

  /** As {@link #importEndNanos}. Every row of an imported slot counts as new. */
  private final AtomicLongArray importNanosBySlot = new AtomicLongArray(Slots.SLOT_COUNT);

  private final WindowedMaximum ownHold;
  private final WindowedMaximum knownHold;
  private final WindowedMaximum relayedHold;
  private final WindowedMaximum promisedHold = new WindowedMaximum(PROMISE_WINDOW_NANOS);
  private final LongSupplier monotonicClock;

  /**
   * The least hold while no report arrives, since a catch-up can still bring rows. It is 0 for a
   * voter that has voted for every row.
   */
  private final long unreportedHoldNanos;

  private long lastReportNanos = Times.DISTANT_PAST;
  private volatile long settleDelayNanos;

  /** No later than the first installation without a due time that no report has followed. */
  private volatile long unreportedInstallNanos = Times.DISTANT_FUTURE;

  private long lastUndatedInstallNanos = Times.DISTANT_PAST;

  private BitSet importingSlots = new BitSet();

  /** When the last import ended, or the distant future during one. */
  private volatile long importEndNanos;

  /** No lower version was installed in this epoch or the previous one. An epoch outlasts a hold. */
  private volatile long lowestRecentVersion = Long.MAX_VALUE;

  private long lowestEpochVersion = Long.MAX_VALUE;
  private long epochStartNanos = Times.DISTANT_PAST;

  public RecentInstalls(ReplicaConfig config, LongSupplier monotonicClock) {
    this.monotonicClock = monotonicClock;
    this.unreportedHoldNanos =
        config.getRequiredPeerCount() == 0
            ? 0
            : Math.max(config.maxHoldNanos(), VoteHold.START_HOLD_NANOS);
    long windowNanos = Math.max(MIN_WINDOW_NANOS, config.maxHoldNanos());
    ownHold = new WindowedMaximum(windowNanos);
    knownHold = new WindowedMaximum(windowNanos);
    relayedHold = new WindowedMaximum(windowNanos);
    // The previous incarnation may have installed any row just before this start.
    importEndNanos = monotonicClock.getAsLong();
    for (int slot = 0; slot < Slots.SLOT_COUNT; slot++) {
      importNanosBySlot.setPlain(slot, importEndNanos);
      installNanosBySlot.setPlain(slot, Times.DISTANT_PAST);
      unlistedNanosBySlot.setPlain(slot, Times.DISTANT_PAST);
    }
  }

  /** Call this before the rows are visible, since readers check it after they read a row. */
  void recordInstallation(Payload payload, long nowNanos) {
    lowestEpochVersion = Math.min(lowestEpochVersion, payload.getVersion());
    if (lowestEpochVersion < lowestRecentVersion) {
      lowestRecentVersion = lowestEpochVersion;
    }
    for (int index = 0; index < payload.getEntryCount(); index++) {
      installNanosBySlot.setRelease(payload.getEntrySlot(index), nowNanos);
    }
  }

  /**
   * Notes a row without a due time. It may have come by another path than the report of its hold,
   * so it gets the longest hold until a report arrives that was sent later.
   */
  void awaitReport(long nowNanos) {
    lastUndatedInstallNanos = Math.max(lastUndatedInstallNanos, nowNanos);
    if (nowNanos < unreportedInstallNanos) {
      unreportedInstallNanos = nowNanos;
    }
  }

  void advanceEpoch(long nowNanos) {
    if (computeSettleNanos(epochStartNanos) + MIN_WINDOW_NANOS <= nowNanos) {
      lowestRecentVersion = lowestEpochVersion;
      lowestEpochVersion = Long.MAX_VALUE;
      epochStartNanos = nowNanos;
    }
  }

  /** Returns false for most settled rows, without reading memory that installations write. */
  public boolean mayBeUnsettled(long version, long nowNanos) {
    return version >= lowestRecentVersion || computeSettleNanos(importEndNanos) > nowNanos;
  }

  void recordUnlistedRows(Payload payload, long nowNanos) {
    for (int index = 0; index < payload.getEntryCount(); index++) {
      int slot = payload.getEntrySlot(index);
      boolean wasSettled = computeSettleNanos(unlistedNanosBySlot.get(slot)) <= nowNanos;
      if (wasSettled || payload.getVersion() < lowestVersionBySlot.get(slot)) {
        lowestVersionBySlot.setRelease(slot, payload.getVersion());
      }
      if (wasSettled || payload.getHighestVersion() > highestVersionBySlot.get(slot)) {
        highestVersionBySlot.setRelease(slot, payload.getHighestVersion());
      }
      unlistedNanosBySlot.setRelease(slot, nowNanos);
    }
  }

  @Override
  public void beginImport(BitSet slots) {
    importingSlots = (BitSet) slots.clone();
    setImportEnd(Times.DISTANT_FUTURE);
  }

  @Override
  public void endImport() {
    setImportEnd(monotonicClock.getAsLong());
  }

  private void setImportEnd(long endNanos) {
    importingSlots.stream().forEach(slot -> importNanosBySlot.set(slot, endNanos));
    importEndNanos = endNanos;
  }

  private long limitToNow(long installNanos) {
    return installNanos == Times.DISTANT_FUTURE ? monotonicClock.getAsLong() : installNanos;
  }

  /**
   * Returns a time by which an unlisted row was installed, or the distant past if it is settled.
   */
  long findUnlistedNanos(int slot, long version) {
    long installNanos = unlistedNanosBySlot.get(slot);
    boolean isRecent =
        version >= lowestVersionBySlot.get(slot) && version <= highestVersionBySlot.get(slot);
    return limitToNow(
        Math.max(isRecent ? installNanos : Times.DISTANT_PAST, importNanosBySlot.get(slot)));
  }

  /** Returns the time of the last installation from {@code firstSlot} to before {@code endSlot}. */
  long findLastInstallNanos(int firstSlot, int endSlot) {
    return findLastNanos(installNanosBySlot, firstSlot, endSlot);
  }

  /** As {@link #findLastInstallNanos}, for the unlisted rows. */
  long findLastUnlistedNanos(int firstSlot, int endSlot) {
    return findLastNanos(unlistedNanosBySlot, firstSlot, endSlot);
  }

  private long findLastNanos(AtomicLongArray nanosBySlot, int firstSlot, int endSlot) {
    long lastNanos = Times.DISTANT_PAST;
    for (int slot = firstSlot; slot < endSlot; slot++) {
      lastNanos = Math.max(lastNanos, Math.max(nanosBySlot.get(slot), importNanosBySlot.get(slot)));
    }
    return limitToNow(lastNanos);
  }

  /** The result grows if a voter reports a longer hold, so compute it again after a wait. */
  public long computeSettleNanos(long installNanos) {
    long minDelayNanos = installNanos >= unreportedInstallNanos ? unreportedHoldNanos : 0;
    return installNanos + Math.max(minDelayNanos, settleDelayNanos);
  }

  /** Returns whether every installed row of {@code slots} has taken effect at all copies. */
  public boolean areSlotsSettled(BitSet slots, long nowNanos) {
    return slots.stream()
        .allMatch(slot -> computeSettleNanos(findLastInstallNanos(slot, slot + 1)) <= nowNanos);
  }

  /** Records the base hold of a watermark that this replica sends. */
  public void recordPromisedHold(long holdNanos, long nowNanos) {
    promisedHold.addSample(holdNanos, nowNanos);
  }

  /** Records for how long a vote that this replica casts can keep its entry from taking effect. */
  public void recordOwnHold(long holdNanos, long nowNanos) {
    ownHold.addSample(holdNanos, nowNanos);
    recordKnownHolds(holdNanos, holdNanos, nowNanos);
  }

  /** Call this after a promise was announced. */
  public HoldReport createReport(long excessMarginNanos, boolean hasTokenlessReads, long nowNanos) {
    return new HoldReport(
        ownHold.getMaximum(nowNanos),
        knownHold.getMaximum(nowNanos),
        Math.max(0, promisedHold.getMaximum(nowNanos)),
        excessMarginNanos,
        hasTokenlessReads);
  }

  /** {@code sentNanos} is the earliest local time at which {@code report} can have been sent. */
  public void receiveReport(HoldReport report, long sentNanos, long nowNanos) {
    lastReportNanos = nowNanos;
    recordKnownHolds(report.ownHoldNanos(), report.knownHoldNanos(), nowNanos);
    if (sentNanos > unreportedInstallNanos) {
      unreportedInstallNanos =
          sentNanos > lastUndatedInstallNanos ? Times.DISTANT_FUTURE : sentNanos;
    }
  }

  private void recordKnownHolds(long directNanos, long relayedNanos, long nowNanos) {
    knownHold.addSample(directNanos, nowNanos);
    relayedHold.addSample(relayedNanos, nowNanos);
    long minHoldNanos = lastReportNanos < nowNanos - MIN_WINDOW_NANOS ? unreportedHoldNanos : 0;
    long holdNanos =
        Math.clamp(relayedHold.getMaximum(nowNanos), minHoldNanos, MAX_REPORTED_HOLD_NANOS);
    long delayNanos = holdNanos + Times.computeMaxDrift(holdNanos);
    // Every read without a token loads this field, so an unchanged value is not stored again.
    if (delayNanos != settleDelayNanos) {
      settleDelayNanos = delayNanos;
    }
  }
}
