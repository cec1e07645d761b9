package dev.currant.core.replication;

import dev.currant.core.spi.RowBatch;
import dev.currant.protocol.Versions;

/**
 * Divides each period of the version clock into a zone for writes and a zone for the results of
 * updates. The version that follows a result's is thus never a write's. Voters with even and odd
 * indexes also take turns by period, so the version that follows a write's is never another's. It
 * can {@linkplain Versions#computeExpiredVersion denote the row's expiry}. See
 * journal/bug-1090-expired-version-equals-a-write.md.
 */
final class StampZones {
  private static final long TICK_NANOS = Versions.REPLICA_INDEX_MASK + 1;

  /** The write zone holds the largest batch. */
  private static final long PERIOD_NANOS = 2 * RowBatch.MAX_ROW_COUNT * TICK_NANOS;

  private static final long WRITE_ZONE_NANOS = PERIOD_NANOS * 3 / 4;

  private StampZones() {}

  /**
   * Returns the lowest stamp from {@code minStamp} at which {@code content} is in its zone, in a
   * period of the voter with {@code replicaIndex}.
   */
  static long alignStamp(long minStamp, WriteRequest.Content content, int replicaIndex) {
    long stamp = alignToZone(minStamp, content);
    // Of consecutive stamps for updates, only the last is stored.
    long spanNanos =
        content instanceof WriteRequest.Stamps stamps ? TICK_NANOS * (stamps.count() - 1) : 0;
    long periodIndex = (stamp + spanNanos) / PERIOD_NANOS;
    return (periodIndex + replicaIndex) % 2 == 0
        ? stamp
        : alignToZone((periodIndex + 1) * PERIOD_NANOS - spanNanos, content);
  }

  private static long alignToZone(long minStamp, WriteRequest.Content content) {
    long offsetNanos = minStamp % PERIOD_NANOS;
    return switch (content) {
      case WriteRequest.SingleRow _ -> alignWrite(minStamp, offsetNanos);
      case WriteRequest.Batch batch ->
          alignWrite(minStamp, offsetNanos + TICK_NANOS * batch.rows().getRowCount());
      case WriteRequest.Stamps stamps -> {
        long resultOffsetNanos = (offsetNanos + TICK_NANOS * (stamps.count() - 1)) % PERIOD_NANOS;
        yield minStamp + Math.max(0, WRITE_ZONE_NANOS - resultOffsetNanos);
      }
    };
  }

  private static long alignWrite(long minStamp, long lastOffsetNanos) {
    return lastOffsetNanos < WRITE_ZONE_NANOS
        ? minStamp
        : (minStamp / PERIOD_NANOS + 1) * PERIOD_NANOS;
  }
}
