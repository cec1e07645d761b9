package dev.currant.core.due;

import dev.currant.core.spi.Entry;
import dev.currant.core.time.Times;
import dev.currant.protocol.Versions;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The unsettled versions of one key, and the highest version before them. Written by the replica
 * thread; the searches and {@link #requireVersion} are thread-safe, and take no lock.
 */
final class KeyHistory {
  static final long UNKNOWN_VERSION = Long.MAX_VALUE;

  final ByteBuffer key;
  final long createdNanos;

  /** See {@code RowStore.findUnwrittenRow}. Null if the key's row was cached at the creation. */
  final @Nullable Entry unwrittenRow;

  /** A version from which on this history lacks no installed one, or {@link #UNKNOWN_VERSION}. */
  volatile long completeFromVersion = UNKNOWN_VERSION;

  /** When {@link #completeFromVersion} was set. Rows that bypass the history later outdate it. */
  volatile long checkedNanos = Times.DISTANT_PAST;

  private final AtomicLong requiredVersion = new AtomicLong();
  private volatile @Nullable RecentVersion newest;

  /** The highest version that has left the list, or that preceded it. */
  private volatile @Nullable RecentVersion base;

  private long highestVersion = -1;

  KeyHistory(ByteBuffer key, long createdNanos, @Nullable Entry unwrittenRow) {
    this.key = key;
    this.createdNanos = createdNanos;
    this.unwrittenRow = unwrittenRow;
  }

  /** Returns -1 before the first row. */
  long getHighestVersion() {
    return highestVersion;
  }

  long getRequiredVersion() {
    return requiredVersion.get();
  }

  /** Makes every later read select at least {@code version}, whatever the clocks say. */
  void requireVersion(long version) {
    if (version > requiredVersion.get()) {
      requiredVersion.accumulateAndGet(version, Math::max);
    }
  }

  boolean isEmpty() {
    return newest == null;
  }

  /** Returns the heap size of the rows that are not in the list. */
  long getBaseBytes() {
    RecentVersion current = base;
    return (current == null ? 0 : current.getSizeBytes())
        + (unwrittenRow == null ? 0 : unwrittenRow.getSizeBytes());
  }

  RecentVersion appendRow(Entry row, long installNanos, @Nullable DueTime dueTime) {
    RecentVersion previous = newest;
    RecentVersion appended = new RecentVersion(this, row, installNanos, dueTime, previous);
    if (previous != null) {
      previous.next = appended;
    }
    highestVersion = Math.max(highestVersion, appended.version);
    newest = appended;
    return appended;
  }

  void raiseBase(RecentVersion candidate) {
    RecentVersion current = base;
    if (current == null || candidate.version > current.version) {
      highestVersion = Math.max(highestVersion, candidate.version);
      base = candidate;
    }
  }

  /** A search reads the base after the list, so it finds {@code oldest} in one of them. */
  void removeOldest(RecentVersion oldest) {
    raiseBase(oldest);
    if (oldest.next == null) {
      newest = null;
    } else {
      oldest.next.previous = null;
    }
    oldest.next = null;
    oldest.previousBlock = null;
  }

  /**
   * Returns the highest version up to {@code maxVersion} that may have taken effect by {@code
   * startNanos}, or whose stamp is at most {@code seenClock}; or null. A higher version is returned
   * if it is settled already.
   */
  @Nullable RecentVersion findHighestDue(
      long maxVersion, long startNanos, long seenClock, DueClock clock) {
    RecentVersion best = null;
    RecentVersion candidate = newest;
    while (candidate != null) {
      long bestVersion = best == null ? -1 : best.version;
      if (candidate.highestBlockVersion <= bestVersion
          || (candidate.lowestBlockStamp > seenClock
              && !clock.mayHavePassed(candidate.earliestBlockDueNanos, startNanos))) {
        candidate = candidate.previousBlock;
        continue;
      }
      if (candidate.version > bestVersion
          && candidate.version <= maxVersion
          && (Versions.getStamp(candidate.version) <= seenClock
              || candidate.mayHaveTakenEffect(startNanos))) {
        best = candidate;
      }
      candidate = candidate.previous;
    }
    // A voter that has caught up can relay the base's entry again, with wide bounds.
    RecentVersion settled = base;
    return settled != null && (best == null || settled.version >= best.version) ? settled : best;
  }

  /** Returns the lowest version from {@code minVersion} to {@code maxVersion}, or null. */
  @Nullable RecentVersion findLowest(long minVersion, long maxVersion) {
    RecentVersion best = null;
    long upperVersion = maxVersion;
    RecentVersion candidate = newest;
    while (candidate != null && upperVersion >= minVersion) {
      if (candidate.version >= minVersion && candidate.version <= upperVersion) {
        best = candidate;
        upperVersion = candidate.version - 1;
      }
      candidate =
          candidate.highestBlockVersion < minVersion ? candidate.previousBlock : candidate.previous;
    }
    RecentVersion settled = base;
    return settled != null && settled.version >= minVersion && settled.version <= upperVersion
        ? settled
        : best;
  }
}
