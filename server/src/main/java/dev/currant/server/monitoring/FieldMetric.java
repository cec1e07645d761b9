package dev.currant.server.monitoring;

import java.util.List;

/**
 * A metric that repeats a numeric field of {@code INFO}.
 *
 * @param name without the prefix {@code currant_}; a counter's ends in {@code _total}
 * @param unitsPerBaseUnit the field's value is divided by it
 */
record FieldMetric(String field, String name, double unitsPerBaseUnit, String help) {
  static final List<FieldMetric> NODE_METRICS =
      List.of(
          new FieldMetric(
              "reads_failed", "reads_failed_total", 1, "Key reads that the replica failed."),
          new FieldMetric(
              "reads_refused",
              "reads_refused_total",
              1,
              "Key reads that waited for another replica; sampled."),
          new FieldMetric(
              "reads_audited_stale",
              "reads_audited_stale_total",
              1,
              "Estimates that failed the audit; an upper bound on stale reads."),
          new FieldMetric(
              "audit_overdrawn",
              "audit_overdrawn",
              1,
              "1 while stale estimates have suspended estimates."),
          new FieldMetric(
              "writes_acknowledged",
              "writes_acknowledged_total",
              1,
              "Writes that this node coordinated."),
          new FieldMetric(
              "pending_entries", "pending_entries", 1, "Writes not yet known to be saved."),
          new FieldMetric(
              "gap_ms",
              "gap_seconds",
              1e3,
              "The gate's gap; negative while watermarks prove reads current."),
          new FieldMetric(
              "credentials_reload_failed",
              "credentials_reload_failed",
              1,
              "1 while changed secrets, users or certificates are invalid, and the node uses the previous ones."),
          new FieldMetric("slots", "slots", 1, "Slots that this node's shard owns."),
          new FieldMetric(
              "moving_slots", "moving_slots", 1, "Slots that are moving from or to that shard."),
          new FieldMetric(
              "move_copied_slots",
              "move_copied_slots",
              1,
              "Slots of its last move that this node has copied."),
          new FieldMetric(
              "catch_up_percent",
              "catch_up_progress_ratio",
              100,
              "Progress of the current transfer."),
          new FieldMetric(
              "catch_up_seconds_left",
              "catch_up_remaining_seconds",
              1,
              "Its estimated remaining time, or -1."),
          new FieldMetric(
              "catch_up_received_rows",
              "catch_up_received_rows_total",
              1,
              "Rows received by catch-up."),
          new FieldMetric(
              "catch_up_received_bytes",
              "catch_up_received_bytes_total",
              1,
              "Bytes received by catch-up."),
          new FieldMetric(
              "repair_repaired_rows",
              "repaired_rows_total",
              1,
              "Rows that the background comparison repaired."),
          new FieldMetric(
              "replica_restarts",
              "replica_restarts_total",
              1,
              "Replica failures, such as a full disk."),
          new FieldMetric(
              "expired_keys",
              "expired_keys_total",
              1,
              "Keys that this node has had deleted at their deadline."),
          new FieldMetric(
              "expiry_lag_ms",
              "expiry_lag_seconds",
              1e3,
              "How long the oldest expired key has waited for its deletion."),
          new FieldMetric(
              "purged_tombstones",
              "purged_tombstones_total",
              1,
              "Tombstones that this node has removed."),
          new FieldMetric(
              "purge_bound_seconds",
              "purge_bound_timestamp_seconds",
              1,
              "The time up to which tombstones are purged, or 0."),
          new FieldMetric(
              "purge_overdue_seconds",
              "purge_overdue_seconds",
              1,
              "By how much the oldest tombstone above the purge bound has outlived the retention."),
          new FieldMetric("log_bytes", "log_bytes", 1, "The size of the retained log."),
          new FieldMetric("log_flushes", "log_flushes_total", 1, "Flushes of the log."),
          new FieldMetric(
              "log_flush_micros",
              "log_flush_seconds_total",
              1e6,
              "Time spent in flushes of the log."),
          new FieldMetric(
              "cache_used_bytes", "cache_used_bytes", 1, "Memory in use by the row cache."),
          new FieldMetric("cache_disk_reads", "cache_misses_total", 1, "Rows loaded from disk."),
          new FieldMetric("connected_clients", "connections", 1, "Open client connections."),
          new FieldMetric("maxclients", "max_connections", 1, "The setting max_connections."),
          new FieldMetric(
              "evicted_clients",
              "evicted_connections_total",
              1,
              "Connections closed for lack of memory."),
          new FieldMetric(
              "io_thread_stalls", "io_thread_stalls_total", 1, "Pauses of an I/O thread."),
          new FieldMetric(
              "peer_datagrams_unauthentic",
              "unauthentic_datagrams_total",
              1,
              "Datagrams that failed authentication."));

  static final List<FieldMetric> PEER_METRICS =
      List.of(
          new FieldMetric("reachable", "peer_reachable", 1, "1 if the peer was heard recently."),
          new FieldMetric(
              "trusted", "peer_trusted", 1, "1 if the peer's watermarks count at the gate."),
          new FieldMetric(
              "gap_ms", "peer_gap_seconds", 1e3, "The gap by this peer's watermark alone."),
          new FieldMetric(
              "hold_ms", "peer_hold_seconds", 1e3, "The acknowledgement hold that the peer needs."),
          new FieldMetric(
              "round_trip_ms", "peer_round_trip_seconds", 1e3, "The round trip to the peer."),
          new FieldMetric(
              "loss", "peer_loss_ratio", 1, "The share of datagrams to the peer that are lost."),
          new FieldMetric(
              "buffered_bytes",
              "peer_buffered_bytes",
              1,
              "Replication data that the peer has not acknowledged."));

  static final List<FieldMetric> READ_REPLICA_METRICS =
      List.of(
          new FieldMetric(
              "reachable",
              "read_replica_reachable",
              1,
              "1 if this voter heard the read replica recently."),
          new FieldMetric(
              "hold_ms",
              "read_replica_hold_seconds",
              1e3,
              "The acknowledgement hold that the read replica needs."),
          new FieldMetric(
              "buffered_bytes",
              "read_replica_buffered_bytes",
              1,
              "Replication data that the read replica has not acknowledged."));
}
