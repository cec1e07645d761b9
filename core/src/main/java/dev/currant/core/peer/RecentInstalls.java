package dev.currant.core.peer;

import dev.currant.core.api.ReplicaConfig;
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
 * Tells when a visible row is <em>settled</em>, so that no copy can prove an older one current. The
 * row's W votes precede its installation. One hold later, every promise made before those votes has
 * expired, and each copy needs a watermark that follows one of them. Written by the replica thread;
 * imports and the queries may use others. See journal/bug-35-reads-without-token.md.
 */
public final class RecentInstalls implements SlotCopies.ImportListener {
  /** Every row of these slots counts as new. {@code endNanos} is the distant future meanwhile. */
  private record ImportedSlots(BitSet slots, long endNanos) {}

  private static final long MIN_WINDOW_NANOS = 100 * Times.MILLISECOND;

  /** Limits the effect of a corrupt report. No setting allows a longer hold. */
  private static final long MAX_REPORTED_HOLD_NANOS = 10 * Times.SECOND;

  private final AtomicLongArray installNanosBySlot = new AtomicLongArray(Slots.SLOT_COUNT);

  /** The lowest version that was installed since all rows of the slot were last settled. */
  private final AtomicLongArray lowestVersionBySlot = new AtomicLongArray(Slots.SLOT_COUNT);

  /** The highest such version. Without it, a backfilled row would delay reads of all others. */
  private final AtomicLongArray highestVersionBySlot = new AtomicLongArray(Slots.SLOT_COUNT);

  private final WindowedMaximum ownHold;
  private final WindowedMaximum knownHold;
  private final WindowedMaximum relayedHold;
  private final LongSupplier monotonicClock;
  private volatile long settleDelayNanos;
  private volatile ImportedSlots importedSlots =
      new ImportedSlots(new BitSet(), Times.DISTANT_PAST);

  public RecentInstalls(ReplicaConfig config, LongSupplier monotonicClock) {
    this.monotonicClock = monotonicClock;
    long windowNanos = Math.max(MIN_WINDOW_NANOS, config.maxHoldNanos());
    ownHold = new WindowedMaximum(windowNanos);
    knownHold = new WindowedMaximum(windowNanos);
    relayedHold = new WindowedMaximum(windowNanos);
    for (int slot = 0; slot < Slots.SLOT_COUNT; slot++) {
      installNanosBySlot.setPlain(slot, Times.DISTANT_PAST);
    }
  }

  /** Call this before the rows are visible, since readers check it after they read a row. */
  public void recordInstallation(Payload payload, long nowNanos) {
    for (int index = 0; index < payload.getEntryCount(); index++) {
      int slot = payload.getEntrySlot(index);
      boolean wasSettled = computeSettleNanos(installNanosBySlot.get(slot)) <= nowNanos;
      if (wasSettled || payload.getVersion() < lowestVersionBySlot.get(slot)) {
        lowestVersionBySlot.setRelease(slot, payload.getVersion());
      }
      if (wasSettled || payload.getHighestVersion() > highestVersionBySlot.get(slot)) {
        highestVersionBySlot.setRelease(slot, payload.getHighestVersion());
      }
      installNanosBySlot.setRelease(slot, nowNanos);
    }
  }

  @Override
  public void beginImport(BitSet slots) {
    BitSet unsettledSlots = (BitSet) slots.clone();
    if (computeSettleNanos(importedSlots.endNanos) > monotonicClock.getAsLong()) {
      unsettledSlots.or(importedSlots.slots);
    }
    importedSlots = new ImportedSlots(unsettledSlots, Times.DISTANT_FUTURE);
  }

  @Override
  public void endImport() {
    BitSet slots = importedSlots.slots;
    importedSlots = new ImportedSlots(slots, monotonicClock.getAsLong());
  }

  private long findImportNanos(int slot) {
    ImportedSlots imported = importedSlots;
    return imported.slots.get(slot) ? imported.endNanos : Times.DISTANT_PAST;
  }

  private long limitToNow(long installNanos) {
    return installNanos == Times.DISTANT_FUTURE ? monotonicClock.getAsLong() : installNanos;
  }

  /**
   * Returns a time by which a row was installed, or the distant past if it is known to be settled.
   */
  public long findInstallNanos(int slot, long version) {
    long installNanos = installNanosBySlot.get(slot);
    boolean isRecent =
        version >= lowestVersionBySlot.get(slot) && version <= highestVersionBySlot.get(slot);
    return limitToNow(
        Math.max(isRecent ? installNanos : Times.DISTANT_PAST, findImportNanos(slot)));
  }

  /** Returns the time of the last installation from {@code firstSlot} to before {@code endSlot}. */
  public long findLastInstallNanos(int firstSlot, int endSlot) {
    long lastNanos = Times.DISTANT_PAST;
    for (int slot = firstSlot; slot < endSlot; slot++) {
      lastNanos =
          Math.max(lastNanos, Math.max(installNanosBySlot.get(slot), findImportNanos(slot)));
    }
    return limitToNow(lastNanos);
  }

  /** The result grows if a voter reports a longer hold, so compute it again after a wait. */
  public long computeSettleNanos(long installNanos) {
    return installNanos + settleDelayNanos;
  }

  public void recordOwnHold(long holdNanos, long nowNanos) {
    ownHold.addSample(holdNanos, nowNanos);
    receiveReport(new HoldReport(holdNanos, holdNanos), nowNanos);
  }

  /** Call this after a promise was announced. */
  public HoldReport createReport(long nowNanos) {
    return new HoldReport(ownHold.getMaximum(nowNanos), knownHold.getMaximum(nowNanos));
  }

  public void receiveReport(HoldReport report, long nowNanos) {
    knownHold.addSample(report.ownHoldNanos(), nowNanos);
    relayedHold.addSample(report.knownHoldNanos(), nowNanos);
    long holdNanos = Math.clamp(relayedHold.getMaximum(nowNanos), 0, MAX_REPORTED_HOLD_NANOS);
    // A promise's receiver deducts the slew of its own clock and of the voter's, but not of this
    // one.
    settleDelayNanos = holdNanos + Times.computeMaxSlew(holdNanos);
  }
}
