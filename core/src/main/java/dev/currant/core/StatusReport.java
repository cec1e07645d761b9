package dev.currant.core;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.stream.StreamSender;
import dev.currant.core.time.Times;
import dev.currant.protocol.ReadPath;
import dev.currant.protocol.Versions;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.SequencedMap;

/** Formats the replica's part of {@code INFO}. */
final class StatusReport {
  private StatusReport() {}

  static SequencedMap<String, String> describeStatus(ReplicaParts parts) {
    LocalReplica local = parts.local;
    long nowNanos = local.getNowNanos();
    SequencedMap<String, String> status = new LinkedHashMap<>();
    status.put("replica_state", local.getState().name().toLowerCase(Locale.ROOT));
    status.put("member_role", local.config.isReadReplica() ? "read_replica" : "voter");
    status.put("generation", local.purgeBound.getGeneration().formatText());
    status.put("waiting_for", parts.recovery.describeWait());
    status.put("ack_hold", local.config.ackHold().name().toLowerCase(Locale.ROOT));
    for (ReadPath path : ReadPath.NODE_PATHS) {
      status.put("reads_" + path.getWireName(), Long.toString(parts.readers.getAnswerCount(path)));
    }
    status.put("reads_failed", Long.toString(parts.readers.getFailureCount()));
    status.put("reads_waiting", Long.toString(parts.readers.getWaitingCount()));
    status.put(
        "reads_audited_stale",
        Long.toString(parts.estimator.getErrorBudget().getTotalStaleCount()));
    status.put(
        "audit_counted_reads", Long.toString(parts.estimator.getErrorBudget().getAnswerCount()));
    status.put("audit_overdrawn", parts.estimator.getErrorBudget().isExhausted() ? "1" : "0");
    status.put("writes_acknowledged", Long.toString(parts.replicator.getAcknowledgedCount()));
    status.put("is_sequencer", parts.updates.isSequencer(nowNanos) ? "1" : "0");
    status.put("expired_keys", Long.toString(parts.sweeper.getExpiredCount()));
    status.put(
        "expiry_lag_ms", Long.toString(parts.sweeper.getLagNanos(nowNanos) / Times.MILLISECOND));
    status.put("update_results", Long.toString(parts.sequencer.rounds.getResultCount()));
    status.put(
        "key_reservations", Long.toString(parts.replicator.voterRules.getReservationCount()));
    status.put("discarded_entries", Long.toString(parts.replicator.voterRules.getDiscardedCount()));
    status.put("disk_stalled", parts.commit.isDiskStalled(nowNanos) ? "1" : "0");
    status.put("pending_entries", Integer.toString(parts.table.getPendingCount()));
    status.put(
        "bulk_limit_mb_per_s",
        Long.toString(Math.round(parts.bulkPacer.getStagedBytesPerSecond() / 1e6)));
    status.put("gap_ms", Times.formatMillis(nowNanos - parts.gate.getHorizonNanos()));
    status.put(
        "lease_ms", Times.formatMillis(Math.max(0, local.leases.getLeaseEndNanos() - nowNanos)));
    status.put("shard_idle", parts.heartbeats.isShardIdle() ? "1" : "0");
    status.put(
        "batch_interval_ms",
        String.format(Locale.ROOT, "%.2f", parts.local.batchIntervalNanos / 1e6));
    status.put("held_key_buckets", Integer.toString(parts.heldKeys.getHeldBucketCount()));
    status.put(
        "whole_shard_held",
        parts.heldKeys.isWholeShardHeld(parts.heldKeys.getConfirmedSequence()) ? "1" : "0");
    long purgeBound = local.purgeBound.getCommittedBound();
    status.put("purge_bound", Versions.formatVersion(purgeBound));
    status.put("purge_bound_seconds", Long.toString(purgeBound / Times.SECOND));
    status.put(
        "purge_overdue_seconds",
        Long.toString(parts.purgeAgreement.getOverdueNanos() / Times.SECOND));
    status.put("purge_waiting_for", parts.purgeAgreement.describeWait(nowNanos));
    parts.mover.describeStatus(status);
    status.put("catch_up_donor_index", Integer.toString(parts.catchUp.getDonorIndex()));
    for (Peer peer : parts.peers.getAllPeers()) {
      status.put(
          (peer.isReadReplica() ? "read_replica" : "peer") + peer.index,
          describePeer(parts, peer, nowNanos));
    }
    return status;
  }

  private static String describePeer(ReplicaParts parts, Peer peer, long nowNanos) {
    StreamSender sender = peer.getOutgoing();
    return String.format(
        Locale.ROOT,
        "reachable=%d,trusted=%d,gap_ms=%s,hold_ms=%s,round_trip_ms=%s,loss=%.4f,copies=%d,"
            + "buffered_bytes=%d,rate_limit_mb_per_s=%.1f,parity_group=%d",
        peer.isReachable(nowNanos) ? 1 : 0,
        peer.getTrustedWatermark() != null ? 1 : 0,
        Times.formatMillis(nowNanos - peer.promises.getSafeUntilNanos(nowNanos)),
        Times.formatMillis(parts.hold.computeHoldNanos(peer, nowNanos)),
        Times.formatMillis(peer.getRoundTripNanos()),
        Math.max(0, peer.pacer.getAverageLoss()),
        peer.pacer.getCopyCount(),
        sender == null ? 0 : sender.getBufferedBytes(),
        peer.pacer.getBytesPerSecond() / 1e6,
        peer.pacer.getParityGroupSize());
  }
}
