package dev.currant.core.replication;

import static dev.currant.core.time.Times.DISTANT_FUTURE;
import static dev.currant.core.time.Times.DISTANT_PAST;

import dev.currant.core.peer.IncomingStream;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.wire.EntryRecord;
import java.util.Arrays;
import java.util.Comparator;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Bounds when a read replica's pending entries can be acknowledged, even if one voter is silent.
 *
 * <p>Such an entry has fewer than W known votes. An acknowledgement that counts the first of them
 * waits for its firm time, and for a later vote of one other voter. Any other needs later votes of
 * two other voters. Each later vote is firm until its voter's {@code safe_until}. Owned by the
 * replica thread.
 */
public final class ReadReplicaGates {
  /** {@code firmNanos} is on the voter's clock, so it survives a new measurement of the offset. */
  record FirstVote(int voterIndex, long firmNanos, InFlightEntry inFlight) {}

  /** The pending entries whose first vote is from one voter. */
  private static final class VoterGates {
    final TreeSet<FirstVote> votes =
        new TreeSet<>(
            Comparator.comparingLong(FirstVote::firmNanos)
                .thenComparingLong(vote -> vote.inFlight.version));

    /** The stream whose times {@link #timeConverter} converts, or null if there is none. */
    @Nullable IncomingStream stream;

    long validSincePeerNanos;
    LongUnaryOperator timeConverter = _ -> DISTANT_PAST;
    long latestFirmNanos = DISTANT_PAST;
    long oneVoteNanos = DISTANT_PAST;
    long twoVotesNanos = DISTANT_PAST;

    long computeGateNanos(FirstVote vote) {
      return Math.clamp(timeConverter.applyAsLong(vote.firmNanos), oneVoteNanos, twoVotesNanos);
    }

    boolean isCurrent(Peer voter) {
      return voter.getIncoming().equals(stream)
          && voter.clock.getValidSincePeerNanos() == validSincePeerNanos;
    }
  }

  private final VoterGates[] gatesByVoter;
  private int voteCount;

  ReadReplicaGates(int replicaCount) {
    gatesByVoter = new VoterGates[replicaCount];
    Arrays.setAll(gatesByVoter, _ -> new VoterGates());
  }

  /** Takes the bounds from the newest watermarks. */
  public void updateGates(PeerSet voters, long nowNanos) {
    for (Peer voter : voters) {
      VoterGates gates = gatesByVoter[voter.index];
      updateOffset(gates, voter, nowNanos);
      gates.oneVoteNanos = DISTANT_FUTURE;
      gates.twoVotesNanos = DISTANT_FUTURE;
      for (Peer other : voters) {
        long safeUntilNanos =
            other.equals(voter) ? DISTANT_FUTURE : other.promises.getSafeUntilNanos(nowNanos);
        gates.twoVotesNanos = Math.clamp(safeUntilNanos, gates.oneVoteNanos, gates.twoVotesNanos);
        gates.oneVoteNanos = Math.min(gates.oneVoteNanos, safeUntilNanos);
      }
    }
  }

  /** Returns the latest local time until which a vote of one voter has delayed a gate. */
  public long getLatestFirmNanos(int voterIndex) {
    return gatesByVoter[voterIndex].latestFirmNanos;
  }

  /** Withdraws every bound until the next update, after the local clock may have stopped. */
  public void withdrawGates() {
    for (VoterGates gates : gatesByVoter) {
      gates.oneVoteNanos = DISTANT_PAST;
      gates.twoVotesNanos = DISTANT_PAST;
    }
  }

  /** {@code record} must be the entry's first in any stream. */
  void addEntry(InFlightEntry inFlight, Peer voter, EntryRecord record) {
    VoterGates gates = gatesByVoter[voter.index];
    if (record.isTimedVote() && gates.isCurrent(voter)) {
      inFlight.firstVote = new FirstVote(voter.index, record.firmNanos(), inFlight);
      gates.votes.add(inFlight.firstVote);
      gates.latestFirmNanos =
          Math.max(
              gates.latestFirmNanos,
              voter.promises.convertToEarliest(record.firmNanos(), inFlight.arrivalNanos));
      voteCount++;
    }
  }

  void removeEntry(InFlightEntry inFlight) {
    FirstVote vote = inFlight.firstVote;
    if (vote != null) {
      inFlight.firstVote = null;
      gatesByVoter[vote.voterIndex].votes.remove(vote);
      voteCount--;
    }
  }

  long getGateNanos(InFlightEntry inFlight) {
    FirstVote vote = inFlight.firstVote;
    return vote == null ? DISTANT_PAST : gatesByVoter[vote.voterIndex].computeGateNanos(vote);
  }

  /** Returns the earliest gate among all {@code pendingCount} pending entries. */
  long getEarliestGateNanos(int pendingCount) {
    if (voteCount < pendingCount) {
      return DISTANT_PAST;
    }
    long earliestNanos = DISTANT_FUTURE;
    for (VoterGates gates : gatesByVoter) {
      if (!gates.votes.isEmpty()) {
        earliestNanos = Math.min(earliestNanos, gates.computeGateNanos(gates.votes.first()));
      }
    }
    return earliestNanos;
  }

  /** A firm time converts only as long as the watermark before it does. */
  private void updateOffset(VoterGates gates, Peer voter, long nowNanos) {
    boolean convertible = voter.promises.getSafeUntilNanos(nowNanos) != DISTANT_PAST;
    if (!convertible || !gates.isCurrent(voter)) {
      while (!gates.votes.isEmpty()) {
        removeEntry(gates.votes.first().inFlight);
      }
    }
    gates.stream = convertible ? voter.getIncoming() : null;
    gates.validSincePeerNanos = voter.clock.getValidSincePeerNanos();
    gates.timeConverter = firmNanos -> voter.promises.convertPromiseEnd(firmNanos, nowNanos);
  }
}
