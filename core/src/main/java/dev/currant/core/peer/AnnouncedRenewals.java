package dev.currant.core.peer;

import dev.currant.core.spi.Entry;
import dev.currant.core.time.Times;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The reservations that may extend a deadline, as the voters have announced them. Time alone never
 * ends one: it is kept until the key's row has reached its version. Owned by the replica thread,
 * except {@link #mayRenewRow}.
 */
public final class AnnouncedRenewals {
  /** By then the result is usually visible. */
  private static final long CHECK_DELAY_NANOS = Times.SECOND;

  /** A removal makes the reads that overlap it read their rows again. */
  private static final long REMOVAL_INTERVAL_NANOS = Times.SECOND / 4;

  private static final int MAX_LOOKUP_COUNT = 32;
  private static final int MAX_CHECKS_PER_POLL = 256;

  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  private record Renewal(byte[] key, long version, long checkNanos) {}

  private final LocalReplica local;
  private final RowLookup rowLookup;

  /** The highest announced version of each key. */
  private final Map<ByteBuffer, Long> versionsByKey = new ConcurrentHashMap<>();

  /** One element for each key, in order of {@link Renewal#checkNanos}. */
  private final ArrayDeque<Renewal> uncheckedRenewals = new ArrayDeque<>();

  private final List<Renewal> endedRenewals = new ArrayList<>();
  private int lookupCount;

  /** The row of every removed renewal was visible by this time. */
  private volatile long lastRemovalNanos = Times.DISTANT_PAST;

  public AnnouncedRenewals(LocalReplica local) {
    this.local = local;
    this.rowLookup = new RowLookup(local, /* maxValueBytes= */ 0);
  }

  public void addRenewal(byte[] key, long version, long nowNanos) {
    ByteBuffer wrappedKey = ByteBuffer.wrap(key);
    Long previousVersion = versionsByKey.get(wrappedKey);
    if (previousVersion == null || previousVersion < version) {
      versionsByKey.put(wrappedKey, version);
    }
    if (previousVersion == null) {
      scheduleCheck(key, nowNanos);
    }
  }

  /**
   * Returns whether an announced reservation may lie above the row with {@code rowVersion}, which
   * was read after {@code readNanos}. Call it after reading the promises. Thread-safe.
   */
  public boolean mayRenewRow(ByteBuffer key, long rowVersion, long readNanos) {
    Long version = versionsByKey.get(key);
    return (version != null && version > rowVersion) || readNanos <= lastRemovalNanos;
  }

  /** Forgets the renewals whose keys have a row at or above them. */
  public void removeEndedRenewals(long nowNanos) {
    for (int count = 0;
        count < MAX_CHECKS_PER_POLL
            && lookupCount < MAX_LOOKUP_COUNT
            && !uncheckedRenewals.isEmpty()
            && uncheckedRenewals.element().checkNanos <= nowNanos;
        count++) {
      checkRenewal(uncheckedRenewals.remove());
    }
    if (!endedRenewals.isEmpty() && nowNanos - lastRemovalNanos >= REMOVAL_INTERVAL_NANOS) {
      lastRemovalNanos = local.getNowNanos();
      for (Renewal renewal : endedRenewals) {
        if (!versionsByKey.remove(ByteBuffer.wrap(renewal.key), renewal.version)) {
          scheduleCheck(renewal.key, nowNanos);
        }
      }
      endedRenewals.clear();
    }
  }

  private void scheduleCheck(byte[] key, long nowNanos) {
    uncheckedRenewals.add(
        new Renewal(
            key,
            versionsByKey.getOrDefault(ByteBuffer.wrap(key), 0L),
            nowNanos + CHECK_DELAY_NANOS));
  }

  private void checkRenewal(Renewal renewal) {
    Entry reservation = Entry.createReservation(renewal.key, renewal.version);
    if (local.purgeBound.coversVersion(renewal.version)
        || local.slots.hasObsoleteRow(reservation)) {
      endedRenewals.add(renewal);
    } else if (local.slots.copies.defersRows(reservation.getSlot())) {
      scheduleCheck(renewal.key, local.getNowNanos());
    } else {
      lookupCount++;
      rowLookup.lookUpRow(
          reservation.getKey(),
          row -> completeCheck(renewal, row.version >= renewal.version),
          () -> completeCheck(renewal, /* hasEnded= */ false));
    }
  }

  private void completeCheck(Renewal renewal, boolean hasEnded) {
    lookupCount--;
    if (hasEnded) {
      endedRenewals.add(renewal);
    } else {
      scheduleCheck(renewal.key, local.getNowNanos());
    }
  }
}
