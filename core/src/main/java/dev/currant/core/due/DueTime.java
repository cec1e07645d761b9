package dev.currant.core.due;

import static dev.currant.core.time.Times.DISTANT_FUTURE;
import static dev.currant.core.time.Times.DISTANT_PAST;

import java.util.Arrays;

/**
 * What this replica knows about the instant at which one entry or batch takes effect. Arguments are
 * in local time. Written by the replica thread; the queries are thread-safe.
 */
public final class DueTime {
  /** The stamp of an entry that can take effect without any vote in the streams. */
  public static final long UNCOVERED_STAMP = 0;

  private final DueClock clock;
  private final long stamp;
  private final int writeQuorum;

  /** By voter, in continuous time: when its vote matures at the earliest. */
  private final long[] earliestMaturities;

  private final long[] latestMaturities;
  private volatile long earliestDueNanos = DISTANT_PAST;
  private volatile long latestDueNanos = DISTANT_FUTURE;
  private volatile long earliestQuorumNanos = DISTANT_FUTURE;
  private volatile long settleNanos = DISTANT_FUTURE;

  public DueTime(DueClock clock, long stamp, int replicaCount, int writeQuorum) {
    this.clock = clock;
    this.stamp = stamp;
    this.writeQuorum = writeQuorum;
    this.earliestMaturities = new long[replicaCount];
    Arrays.fill(earliestMaturities, DISTANT_FUTURE);
    this.latestMaturities = earliestMaturities.clone();
  }

  /** Narrows the bounds of the due time that the coordinator chose. */
  public void narrowBounds(long earliestNanos, long latestNanos) {
    long continuousNanos = clock.registerBound(earliestNanos);
    if (continuousNanos > earliestDueNanos) {
      earliestDueNanos = continuousNanos;
    }
    if (latestNanos < latestDueNanos) {
      latestDueNanos = latestNanos;
    }
  }

  /** Records the bounds of a vote's maturity. Of a repeated vote, the first maturity counts. */
  public void recordVote(int voterIndex, long earliestNanos, long latestNanos) {
    earliestMaturities[voterIndex] =
        Math.min(earliestMaturities[voterIndex], clock.registerBound(earliestNanos));
    latestMaturities[voterIndex] = Math.min(latestMaturities[voterIndex], latestNanos);
    earliestQuorumNanos = findQuorumNanos(earliestMaturities, ~0);
  }

  /** The vote keeps its lower bound, since another copy may still count it. */
  public void voidVote(int voterIndex) {
    latestMaturities[voterIndex] = DISTANT_FUTURE;
  }

  /** Derives {@link #getSettleNanos} from the votes of the replicas in {@code voterMask}. */
  public void countVotes(int voterMask) {
    markSettled(Math.max(latestDueNanos, findQuorumNanos(latestMaturities, voterMask)));
  }

  /** Records that the entry has taken effect by {@code nanos}. */
  public void markSettled(long nanos) {
    if (nanos < settleNanos) {
      settleNanos = nanos;
    }
  }

  /** Returns whether a record has brought the due time. A coordinator need not choose one. */
  public boolean isKnown() {
    return latestDueNanos != DISTANT_FUTURE;
  }

  /** Returns the lower bound of the due time, in continuous time. It never falls. */
  public long getEarliestDueNanos() {
    return earliestDueNanos;
  }

  public long getLatestDueNanos() {
    return latestDueNanos;
  }

  /** Returns a time by which the entry has certainly taken effect, or the distant future. */
  public long getSettleNanos() {
    return settleNanos;
  }

  /** Returns false if the entry was neither acknowledged nor settled anywhere by {@code nanos}. */
  public boolean mayHaveTakenEffect(long nanos) {
    // A vote is recorded before the coverage includes it, so the coverage is read first.
    return clock.mayHavePassed(earliestDueNanos, nanos)
        && (!isKnown()
            || !clock.hasAllMatureVotes(stamp, nanos)
            || clock.mayHavePassed(earliestQuorumNanos, nanos)
            || settleNanos <= nanos);
  }

  /** Returns the Wth lowest of the {@code maturities} in {@code voterMask}. */
  private long findQuorumNanos(long[] maturities, int voterMask) {
    long quorumNanos = DISTANT_FUTURE;
    for (long candidateNanos : maturities) {
      int matureCount = 0;
      for (int index = 0; index < maturities.length; index++) {
        matureCount += maturities[index] <= candidateNanos ? (voterMask >> index) & 1 : 0;
      }
      if (matureCount >= writeQuorum) {
        quorumNanos = Math.min(quorumNanos, candidateNanos);
      }
    }
    return quorumNanos;
  }
}
