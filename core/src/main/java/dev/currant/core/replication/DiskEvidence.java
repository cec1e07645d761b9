package dev.currant.core.replication;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.time.Times;
import dev.currant.core.wire.DiskReport;
import dev.currant.core.wire.PeerStatus;
import dev.currant.core.wire.Watermark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Exchanges {@link DiskReport}s, from which a recovering voter learns that a disk is, or may be,
 * older than its files show. Owned by the replica thread.
 */
public final class DiskEvidence {
  /** No machine is snapshotted, runs on and is restored within this time. */
  private static final long MIN_RESTORE_NANOS = 5 * Times.SECOND;

  /** {@code wallOffsetNanos} is the sender's wall time minus the local monotonic time. */
  private record ReceivedReport(DiskReport report, long wallOffsetNanos) {}

  private final LocalReplica local;
  private final PeerSet peers;
  private final Map<Integer, ReceivedReport> reportsByMember = new HashMap<>();

  private boolean diskLost;
  private long wallOffsetNanos;

  /** When the local wall clock jumped ahead, or the distant past once every voter has answered. */
  private long wallJumpNanos = Times.DISTANT_PAST;

  DiskEvidence(LocalReplica local, PeerSet peers) {
    this.local = local;
    this.peers = peers;
    this.wallOffsetNanos = local.clock.getWallOffsetNanos();
  }

  /** Call it before the heartbeat's watermark, which can end the recovery of {@code peer}. */
  public void writeReport(Peer peer) {
    PeerStatus status = peer.getStatus();
    if (!peer.isReadReplica() && (status == null || !status.voting())) {
      createReport().writeTo(peer.writer);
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
    if (wallOffsetNanos - previousOffsetNanos > MIN_RESTORE_NANOS) {
      wallJumpNanos = nowNanos;
    } else if (wallJumpNanos != Times.DISTANT_PAST
        && peers.countPeers(peer -> !hasAnsweredSinceJump(peer)) == 0) {
      wallJumpNanos = Times.DISTANT_PAST;
    }
  }

  /**
   * Returns how many of the selected voters may run from a restored memory snapshot, which includes
   * the proof that the disk is complete. Such a machine has missed the time since the snapshot, so
   * its wall clock either lags or has jumped.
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

  private long getHighestReadReplicaClock() {
    return reportsByMember.entrySet().stream()
        .filter(entry -> entry.getKey() >= local.config.replicaCount())
        .mapToLong(entry -> entry.getValue().report.diskClock())
        .reduce(0, Math::max);
  }

  private List<ReceivedReport> listReports(boolean includesLocal, Predicate<Peer> selector) {
    List<ReceivedReport> reports = new ArrayList<>();
    if (includesLocal) {
      reports.add(new ReceivedReport(createReport(), wallOffsetNanos));
    }
    for (Peer peer : peers) {
      ReceivedReport received = reportsByMember.get(peer.index);
      if (received != null && selector.test(peer)) {
        reports.add(received);
      }
    }
    return reports;
  }

  private DiskReport createReport() {
    return new DiskReport(
        diskLost && !local.isDiskComplete(),
        wallJumpNanos != Times.DISTANT_PAST,
        local.config.isReadReplica() ? local.getVisibleThrough() : local.startClock,
        local.getNowNanos() + wallOffsetNanos);
  }

  private boolean hasAnsweredSinceJump(Peer peer) {
    Watermark watermark = peer.getTrustedWatermark();
    return watermark != null && watermark.echoNanos() > wallJumpNanos;
  }
}
