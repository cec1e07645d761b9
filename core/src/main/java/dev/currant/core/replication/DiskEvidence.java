package dev.currant.core.replication;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.time.Times;
import dev.currant.core.wire.DiskReport;
import dev.currant.core.wire.PeerStatus;
import dev.currant.core.wire.Watermark;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges {@link DiskReport}s, from which a recovering voter learns that a disk is, or may be,
 * older than its files show. Owned by the replica thread.
 */
public final class DiskEvidence {
  /** No machine is snapshotted, runs on and is restored within this time. */
  private static final long MIN_RESTORE_NANOS = 5 * Times.SECOND;

  /** A smaller change of the wall clock's offset between two polls may be a slew. */
  private static final long MIN_STEP_NANOS = 100 * Times.MILLISECOND;

  /** {@code wallOffsetNanos} is the sender's wall time minus the local monotonic time. */
  private record ReceivedReport(DiskReport report, long wallOffsetNanos) {}

  private final LocalReplica local;
  private final PeerSet peers;
  private final Map<Integer, ReceivedReport> reportsByMember = new HashMap<>();

  /** By voter index: a read replica's {@code visibleThrough} when it last followed that voter. */
  private final long[] followedClocks;

  private @Nullable UnprovenOutage outage;
  private boolean diskLost;
  private long wallOffsetNanos;

  /** When the local wall clock last stepped, or the distant past once every voter has answered. */
  private long wallStepNanos = Times.DISTANT_PAST;

  /** The sum of the steps that not every voter has answered since. */
  private long unconfirmedStepNanos;

  private boolean hasUnconfirmedJump;
  private long lastPollNanos = Times.DISTANT_FUTURE;

  /**
   * When a long pause of this voter ended, or the distant past once a write quorum has answered.
   */
  private long pauseEndNanos = Times.DISTANT_PAST;

  DiskEvidence(LocalReplica local, PeerSet peers) {
    this.local = local;
    this.peers = peers;
    this.wallOffsetNanos = local.clock.getWallOffsetNanos();
    this.followedClocks = new long[local.config.replicaCount()];
    Arrays.fill(followedClocks, local.getVisibleThrough());
  }

  /** Call it before the heartbeat's watermark, which can end the recovery of {@code peer}. */
  public void writeReport(Peer peer) {
    PeerStatus status = peer.getStatus();
    if (peer.isReadReplica()) {
      return;
    }
    if (status == null || !status.voting()) {
      // A voter that has recovered first can pass on a clock from within the outage in a fetch.
      boolean mayHaveFetched =
          local.config.isReadReplica() && peers.countReachableVoters(local.getNowNanos()) > 0;
      createReport(mayHaveFetched ? followedClocks[peer.index] : getDiskClock())
          .writeTo(peer.writer);
    } else if (local.config.isReadReplica()) {
      if (peer.getTrustedWatermark() == null) {
        // A fetch from another voter may have raised visibleThrough past the lost writes.
        createReport(followedClocks[peer.index]).writeTo(peer.writer);
      } else {
        followedClocks[peer.index] = local.getVisibleThrough();
      }
    }
  }

  public void receiveReport(Peer peer, DiskReport report, long nowNanos) {
    reportsByMember.put(peer.index, new ReceivedReport(report, report.wallNanos() - nowNanos));
  }

  void markDiskLost() {
    diskLost = true;
  }

  void observeWallClock(long nowNanos) {
    long previousOffsetNanos = wallOffsetNanos;
    wallOffsetNanos = local.clock.getWallOffsetNanos();
    long stepNanos = wallOffsetNanos - previousOffsetNanos;
    if (Math.abs(stepNanos) > MIN_STEP_NANOS) {
      wallStepNanos = nowNanos;
      unconfirmedStepNanos += stepNanos;
      hasUnconfirmedJump |= stepNanos > MIN_RESTORE_NANOS;
    } else if (wallStepNanos != Times.DISTANT_PAST
        && peers.countPeers(peer -> !hasAnsweredSince(peer, wallStepNanos)) == 0) {
      local.environment.log().confirmWallClockStep(unconfirmedStepNanos);
      wallStepNanos = Times.DISTANT_PAST;
      unconfirmedStepNanos = 0;
      hasUnconfirmedJump = false;
    }
  }

  /**
   * A restore that advances all clocks looks like a pause. Once a write quorum has answered, the
   * shard runs with this disk, and a recovering voter that waited would prevent nothing.
   */
  void observePause(long nowNanos) {
    if (local.isVoting() && nowNanos - lastPollNanos > MIN_RESTORE_NANOS) {
      pauseEndNanos = nowNanos;
    } else if (pauseEndNanos != Times.DISTANT_PAST
        && peers.countPeers(peer -> hasAnsweredSince(peer, pauseEndNanos))
            >= local.config.getWriteQuorumPeerCount()) {
      pauseEndNanos = Times.DISTANT_PAST;
    }
    lastPollNanos = nowNanos;
  }

  /**
   * Returns how many of the selected voters may run from a restored memory snapshot, which includes
   * the proof that the disk is complete. Such a machine has missed the time since the snapshot, so
   * its wall clock either lags or has jumped, or its replica has paused.
   */
  int countRestoredVoters(boolean includesLocal, Predicate<Peer> selector) {
    long highestOffsetNanos =
        listReports(/* includesLocal= */ true, _ -> true).stream()
            .mapToLong(ReceivedReport::wallOffsetNanos)
            .max()
            .orElseThrow();
    return (int)
        listReports(includesLocal, selector).stream()
            .filter(
                received ->
                    received.report.mayBeRestored()
                        || highestOffsetNanos - received.wallOffsetNanos > MIN_RESTORE_NANOS)
            .count();
  }

  /**
   * Returns whether more than a power loss has happened to this voter and the selected ones. That
   * is so if one knows that its disk is lost, or if a read replica is ahead of W of their disks: it
   * follows the watermarks of N-W+1 voters.
   */
  boolean showsLostDisk(Predicate<Peer> selector) {
    List<DiskReport> reports =
        listReports(/* includesLocal= */ true, selector).stream()
            .map(ReceivedReport::report)
            .toList();
    long readReplicaClock = getHighestReadReplicaClock();
    return reports.stream().anyMatch(DiskReport::diskLost)
        || reports.stream().filter(report -> report.diskClock() < readReplicaClock).count()
            >= local.config.writeQuorum();
  }

  /** Call it while W voters recover on unproven disks. {@code selector} finds all that recover. */
  void observeOutage(Predicate<Peer> selector) {
    List<ReceivedReport> reports = listReports(/* includesLocal= */ true, selector);
    if (reports.size() == local.config.replicaCount()) {
      long startClock =
          reports.stream().mapToLong(received -> received.report.diskClock()).max().orElseThrow();
      long endClock = local.clock.getLastClock();
      for (Peer peer : peers) {
        endClock = Math.min(endClock, peer.getHighestPacketClock());
      }
      outage = new UnprovenOutage(local.purgeBound.getGeneration(), startClock, endClock);
    }
  }

  /**
   * Returns the clock after which this voter's recovery has lost writes, if a read replica has
   * since returned with them, or else 0.
   */
  long findLateLossClock() {
    UnprovenOutage last = outage;
    if (last == null || !last.generation().equals(local.purgeBound.getGeneration())) {
      return 0;
    }
    for (Peer peer : peers.getReadReplicas()) {
      ReceivedReport received = reportsByMember.get(peer.index);
      if (received != null && last.containsClock(received.report.diskClock())) {
        return last.startClock();
      }
    }
    return 0;
  }

  private long getHighestReadReplicaClock() {
    return reportsByMember.entrySet().stream()
        .filter(entry -> entry.getKey() >= local.config.replicaCount())
        .mapToLong(entry -> entry.getValue().report.diskClock())
        .reduce(0, Math::max);
  }

  private List<ReceivedReport> listReports(boolean includesLocal, Predicate<Peer> selector) {
    List<ReceivedReport> reports = new ArrayList<>();
    if (includesLocal) {
      reports.add(new ReceivedReport(createReport(getDiskClock()), wallOffsetNanos));
    }
    for (Peer peer : peers) {
      ReceivedReport received = reportsByMember.get(peer.index);
      if (received != null && selector.test(peer)) {
        reports.add(received);
      }
    }
    return reports;
  }

  private long getDiskClock() {
    return local.config.isReadReplica() ? local.getVisibleThrough() : local.startClock;
  }

  private DiskReport createReport(long diskClock) {
    return new DiskReport(
        diskLost && !local.isDiskComplete(),
        hasUnconfirmedJump || pauseEndNanos != Times.DISTANT_PAST,
        diskClock,
        local.getNowNanos() + wallOffsetNanos);
  }

  private static boolean hasAnsweredSince(Peer peer, long sinceNanos) {
    Watermark watermark = peer.getTrustedWatermark();
    return watermark != null && watermark.echoNanos() > sinceNanos;
  }
}
