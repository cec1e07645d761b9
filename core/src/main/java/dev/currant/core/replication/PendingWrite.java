package dev.currant.core.replication;

import dev.currant.core.due.DueTime;
import dev.currant.core.time.TimerQueue;
import dev.currant.core.time.Times;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a stamped write may be acknowledged: once W votes have matured, or all N have
 * arrived and are past their firm times. A write with a due time must also have taken effect. Owned
 * by the replica thread.
 */
final class PendingWrite {
  private static final long NO_VOTE = Long.MAX_VALUE;

  private final WriteRequest request;
  private final int writeQuorum;
  private final long[] maturityByVoter;
  private final long[] firmNanosByVoter;
  private int conflictingVoterMask;
  private long leaseEndNanos = Times.DISTANT_PAST;
  private long scheduledNanos = Times.DISTANT_FUTURE;

  PendingWrite(WriteRequest request, int replicaCount, int writeQuorum) {
    this.request = request;
    this.writeQuorum = writeQuorum;
    this.maturityByVoter = new long[replicaCount];
    Arrays.fill(maturityByVoter, NO_VOTE);
    this.firmNanosByVoter = maturityByVoter.clone();
  }

  WriteRequest getRequest() {
    return request;
  }

  void recordVote(int voterIndex, long maturityNanos, long firmNanos) {
    if ((conflictingVoterMask & (1 << voterIndex)) != 0) {
      return;
    }
    firmNanosByVoter[voterIndex] = Math.min(firmNanosByVoter[voterIndex], firmNanos);
    maturityByVoter[voterIndex] = Math.min(maturityByVoter[voterIndex], maturityNanos);
  }

  /** Ignores the voter from now on, and returns whether W others remain. */
  boolean tryExcludeVoter(int voterIndex) {
    conflictingVoterMask |= 1 << voterIndex;
    return maturityByVoter.length - Integer.bitCount(conflictingVoterMask) >= writeQuorum;
  }

  void voidVote(int voterIndex) {
    maturityByVoter[voterIndex] = NO_VOTE;
    firmNanosByVoter[voterIndex] = NO_VOTE;
  }

  /** Delays the acknowledgement past the leases that were granted before the write was visible. */
  void setLeaseEndNanos(long leaseEndNanos) {
    this.leaseEndNanos = leaseEndNanos;
  }

  /**
   * Returns whether the write may be acknowledged now. If only maturity is missing, schedules
   * {@code retry} for that time.
   */
  boolean checkVotes(
      int countableVoterMask,
      @Nullable DueTime dueTime,
      long nowNanos,
      TimerQueue timers,
      Runnable retry) {
    long dueNanos = NO_VOTE;
    long latestFirmNanos = Times.DISTANT_PAST;
    int voteCount = 0;
    for (int index = 0; index < maturityByVoter.length; index++) {
      long maturityNanos = maturityByVoter[index];
      if ((countableVoterMask & (1 << index)) != 0 && maturityNanos != NO_VOTE) {
        voteCount++;
        latestFirmNanos = Math.max(latestFirmNanos, firmNanosByVoter[index]);
        if (maturityNanos < dueNanos
            && countMatureVotes(countableVoterMask, maturityNanos) >= writeQuorum) {
          dueNanos = maturityNanos;
        }
      }
    }
    if (voteCount == maturityByVoter.length) {
      dueNanos = Math.min(dueNanos, latestFirmNanos);
    }
    dueNanos = Math.max(dueNanos, leaseEndNanos);
    if (dueTime != null && dueTime.isKnown()) {
      dueTime.countVotes(countableVoterMask);
      dueNanos = Math.max(dueNanos, dueTime.getSettleNanos());
    }
    if (dueNanos <= nowNanos) {
      return true;
    }
    if (dueNanos <= request.deadlineNanos && dueNanos != scheduledNanos) {
      scheduledNanos = dueNanos;
      timers.scheduleAction(dueNanos, retry);
      request.reportAcknowledgementTime(dueNanos);
    }
    return false;
  }

  private int countMatureVotes(int countableVoterMask, long timeNanos) {
    int voteCount = 0;
    for (int index = 0; index < maturityByVoter.length; index++) {
      if ((countableVoterMask & (1 << index)) != 0 && maturityByVoter[index] <= timeNanos) {
        voteCount++;
      }
    }
    return voteCount;
  }
}
