package dev.currant.core.purge;

import java.util.ArrayDeque;

/**
 * When this replica last installed an entry of each age. A purge's reader clock comes from it, so
 * that a read replica needs no rebuild after an outage shorter than the retention. Owned by the
 * replica thread.
 */
public final class InstallHistory {
  private static final int INTERVALS_PER_RETENTION = 64;

  private record Interval(long lowestVersion, long endClock) {}

  /** Both components increase from the first to the last. */
  private final ArrayDeque<Interval> intervals = new ArrayDeque<>();

  private final long intervalNanos;
  private long startClock;
  private long forgottenThrough;

  /** Starts at 0, for the rows that the disk had. */
  private long lowestVersion;

  public InstallHistory(long retentionNanos) {
    this.intervalNanos = retentionNanos / INTERVALS_PER_RETENTION;
  }

  public void recordInstallation(long version) {
    lowestVersion = Math.min(lowestVersion, version);
  }

  public void recordUnlistedInstallations() {
    lowestVersion = 0;
  }

  public void closeIntervalIfDue(long clock) {
    if (clock - startClock < intervalNanos) {
      return;
    }
    while (!intervals.isEmpty() && intervals.getLast().lowestVersion() >= lowestVersion) {
      intervals.removeLast();
    }
    intervals.addLast(new Interval(lowestVersion, clock));
    if (intervals.size() > 2 * INTERVALS_PER_RETENTION) {
      forgottenThrough = intervals.removeFirst().endClock();
    }
    startClock = clock;
    lowestVersion = Long.MAX_VALUE;
  }

  /** Returns a clock after which no entry up to {@code version} was installed. */
  public long findLastInstallClock(long version, long currentClock) {
    long lastClock = forgottenThrough;
    for (Interval interval : intervals) {
      if (interval.lowestVersion() <= version) {
        lastClock = interval.endClock();
      }
    }
    return lowestVersion <= version ? currentClock : lastClock;
  }
}
