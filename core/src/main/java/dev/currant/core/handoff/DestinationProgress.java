package dev.currant.core.handoff;

import dev.currant.core.api.ReplicaConfig;
import dev.currant.core.move.MoveMessage;
import dev.currant.core.time.Times;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * What a source voter has heard from the destination's members. W voters are enough for a step, but
 * it briefly waits for the other live members, whose reads would otherwise cross a link.
 */
final class DestinationProgress {
  private static final long SILENCE_NANOS = 8 * StatusSender.INTERVAL_NANOS;

  /** The time within which every live member has learned of a move. */
  private static final long DISCOVERY_NANOS = Times.SECOND;

  private record Report(MoveMessage.DestinationStatus status, long arrivalNanos) {}

  private final ReplicaConfig config;
  private final long startNanos;
  private final Map<Integer, Report> reportsByMember = new TreeMap<>();
  private long quorumFollowingNanos = Times.DISTANT_FUTURE;
  private boolean readable;

  /** The destination's, once a member has reported it. */
  private int writeQuorum = Integer.MAX_VALUE;

  DestinationProgress(ReplicaConfig config, long startNanos) {
    this.config = config;
    this.startNanos = startNanos;
  }

  void recordStatus(MoveMessage.DestinationStatus status, long nowNanos) {
    reportsByMember.put(status.memberId(), new Report(status, nowNanos));
    readable |= status.readable();
    writeQuorum = status.writeQuorum();
  }

  long getExpiryFloor() {
    return reportsByMember.values().stream()
        .mapToLong(report -> report.status.expiryFloor())
        .max()
        .orElse(0);
  }

  boolean isReadable() {
    return readable;
  }

  /** A slow member gets twice as long again as the first W voters took. */
  boolean isReadyForHandoff(long nowNanos) {
    reportsByMember.values().removeIf(report -> nowNanos - report.arrivalNanos > SILENCE_NANOS);
    int followingCount = countVoters(MoveMessage.DestinationStatus::following);
    if (followingCount < writeQuorum) {
      return false;
    }
    quorumFollowingNanos = Math.min(quorumFollowingNanos, nowNanos);
    long waitedNanos = nowNanos - quorumFollowingNanos;
    return holdsForLiveMembers(MoveMessage.DestinationStatus::following, nowNanos)
        ? followingCount == config.replicaCount() || waitedNanos > DISCOVERY_NANOS
        : waitedNanos > DISCOVERY_NANOS + 2 * (quorumFollowingNanos - startNanos);
  }

  boolean hasCompleteQuorum(int attempt, int lossSequence) {
    return countVoters(status -> status.isCompleteFor(attempt, lossSequence)) >= writeQuorum;
  }

  boolean areFollowersComplete(int attempt, int lossSequence, long nowNanos) {
    return holdsForLiveMembers(
        status -> !status.following() || status.isCompleteFor(attempt, lossSequence), nowNanos);
  }

  private int countVoters(Predicate<MoveMessage.DestinationStatus> predicate) {
    return (int)
        reportsByMember.values().stream()
            .map(Report::status)
            .filter(status -> status.memberId() < config.replicaCount() && predicate.test(status))
            .count();
  }

  private boolean holdsForLiveMembers(
      Predicate<MoveMessage.DestinationStatus> predicate, long nowNanos) {
    return reportsByMember.values().stream()
        .allMatch(
            report ->
                nowNanos - report.arrivalNanos > SILENCE_NANOS || predicate.test(report.status));
  }
}
