package dev.currant.core.due;

import static dev.currant.core.time.Times.DISTANT_FUTURE;
import static dev.currant.core.time.Times.DISTANT_PAST;

import dev.currant.core.wire.VoteDeferral;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;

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
  private final AtomicLongArray earliestMaturities;

  private final long[] latestMaturities;
  private volatile long earliestDueNanos = DISTANT_PAST;
  private volatile long latestDueNanos = DISTANT_FUTURE;
  private volatile VoteDeferral deferral = VoteDeferral.NONE;
  private volatile long settleNanos = DISTANT_FUTURE;

  public DueTime(DueClock clock, long stamp, int replicaCount, int writeQuorum) {
    this.clock = clock;
    this.stamp = stamp;
    this.writeQuorum = writeQuorum;
    this.latestMaturities = new long[replicaCount];
    Arrays.fill(latestMaturities, DISTANT_FUTURE);
    this.earliestMaturities = new AtomicLongArray(latestMaturities);
  }

  /** Call this before {@link #narrowBounds}. Every record with the due time has the same value. */
  public void setDeferral(VoteDeferral deferral) {
    this.deferral = deferral;
  }

  public VoteDeferral getDeferral() {
    return deferral;
  }

  /** Narrows the bounds of the due time that the coordinator chose. */
  public void narrowBounds(long earliestNanos, long latestNanos) {
    long delayNanos = deferral.getShortestDelayNanos();
    long continuousNanos = clock.registerBound(earliestNanos + delayNanos) - delayNanos;
    if (continuousNanos > earliestDueNanos) {
      earliestDueNanos = continuousNanos;
    }
    if (latestNanos < latestDueNanos) {
      latestDueNanos = latestNanos;
    }
  }

  /** Records the bounds of a vote's maturity. Of a repeated vote, the first maturity counts. */
  public void recordVote(int voterIndex, long earliestNanos, long latestNanos) {
    earliestMaturities.accumulateAndGet(voterIndex, clock.registerBound(earliestNanos), Math::min);
    lowerLatestMaturity(voterIndex, latestNanos);
  }

  /** Narrows only the upper bound of a recorded vote's maturity. */
  public void lowerLatestMaturity(int voterIndex, long latestNanos) {
    latestMaturities[voterIndex] = Math.min(latestMaturities[voterIndex], latestNanos);
  }

  /** The vote keeps its lower bound, since another copy may still count it. */
  public void voidVote(int voterIndex) {
    latestMaturities[voterIndex] = DISTANT_FUTURE;
  }

  /** Derives {@link #getSettleNanos} from the votes of the replicas in {@code voterMask}. */
  public void countVotes(int voterMask) {
    markSettled(Math.max(latestDueNanos, findQuorumNanos(voterMask & ~deferral.voterMask())));
    if (deferral.voterMask() != 0) {
      markSettled(
          Math.max(latestDueNanos + deferral.getLongestDelayNanos(), findQuorumNanos(voterMask)));
    }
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
    return clock.mayHavePassed(earliestDueNanos, nanos)
        && (!isKnown() || countPossiblyMatureVotes(nanos) >= writeQuorum || settleNanos <= nanos);
  }

  /** A voter whose watermark does not reach {@code nanos} may have voted at any time. */
  private int countPossiblyMatureVotes(long nanos) {
    // A vote is recorded before the coverage includes it, so the coverage is read first.
    DueClock.VoteCoverage coverage = clock.getVoteCoverage();
    VoteDeferral activeDeferral =
        clock.mayHavePassed(earliestDueNanos + deferral.getShortestDelayNanos(), nanos)
            ? VoteDeferral.NONE
            : deferral;
    int voteCount = 0;
    for (int index = 0; index < latestMaturities.length; index++) {
      if (!activeDeferral.includesVoter(index)
          && (!coverage.coversVote(index, stamp, nanos)
              || clock.mayHavePassed(earliestMaturities.get(index), nanos))) {
        voteCount++;
      }
    }
    return voteCount;
  }

  /** Returns the Wth lowest of {@link #latestMaturities} in {@code voterMask}. */
  private long findQuorumNanos(int voterMask) {
    long quorumNanos = DISTANT_FUTURE;
    for (long candidateNanos : latestMaturities) {
      int matureCount = 0;
      for (int index = 0; index < latestMaturities.length; index++) {
        matureCount += latestMaturities[index] <= candidateNanos ? (voterMask >> index) & 1 : 0;
      }
      if (matureCount >= writeQuorum) {
        quorumNanos = Math.min(quorumNanos, candidateNanos);
      }
    }
    return quorumNanos;
  }
}
