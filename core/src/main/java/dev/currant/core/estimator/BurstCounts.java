package dev.currant.core.estimator;

import dev.currant.core.spi.Row;
import dev.currant.core.time.Times;
import dev.currant.protocol.Versions;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Measures the share of the reads that go to a write burst which began within a gap. A sale draws
 * reads to a key that looked cold at the horizon, so the survival curves, which weight a key by its
 * reads before the gap, understate that risk.
 *
 * <p>A burst overwrites the history of its beginning. But in the long run, as many reads are within
 * a gap of the end of their burst, and that is measured instead. Owned by the replica thread.
 */
final class BurstCounts {

  private static final long PROBE_NANOS = 900 * Times.SECOND;

  /** A burst has ended after this many of its mean intervals without a write. */
  private static final int SILENCE_FACTOR = 16;

  private static final long MAX_MEAN_INTERVAL_NANOS = PROBE_NANOS / (2 * SILENCE_FACTOR);
  private static final int MAX_PROBE_COUNT = 8_192;
  private static final float CURVE_REFRESH_FACTOR = 1.05f;

  /** {@code calmReadCount} reads of keys without a burst preceded this one. */
  @SuppressWarnings("ArrayRecordComponent") // Probes are never compared.
  private record Probe(byte[] key, long startClock, long minSilenceNanos, int calmReadCount) {}

  private final Forecaster.RowSource rowSource;
  private final Row row = new Row();
  private final Queue<Probe> probes = new ArrayDeque<>();

  /** A read in a burst counts with the time from the read to the end of its burst. */
  private final GapReadCounts readCounts = new GapReadCounts();

  private int newCalmReadCount;
  private float curveCalmReadCount;
  private double[] curve = new double[AgeBins.COUNT + 1];

  BurstCounts(Forecaster.RowSource rowSource) {
    this.rowSource = rowSource;
    row.maxValueBytes = 0;
  }

  /** Counts a sampled read of {@code key}, which has {@code sampledRow}. */
  void addRead(byte[] key, Row sampledRow, long clock) {
    if (probes.size() == MAX_PROBE_COUNT) {
      return;
    }
    int intervalCount = WriteHistory.countIntervals(sampledRow.writeHistory);
    long spanNanos =
        AgeBins.computeAge(sampledRow.version, clock)
            + WriteHistory.sumIntervalNanos(sampledRow.writeHistory);
    long meanNanos = spanNanos / WriteHistory.MAX_INTERVAL_COUNT;
    if (intervalCount == WriteHistory.MAX_INTERVAL_COUNT && meanNanos <= MAX_MEAN_INTERVAL_NANOS) {
      probes.add(new Probe(key, clock, SILENCE_FACTOR * meanNanos, newCalmReadCount));
      newCalmReadCount = 0;
    } else if (probes.isEmpty()) {
      readCounts.addCurrentReads(1);
    } else {
      newCalmReadCount++;
    }
  }

  /** Finishes the probes that are due at {@code clock}. */
  void finishProbes(long clock) {
    int endedCount = 0;
    while (!probes.isEmpty() && clock - probes.element().startClock() >= PROBE_NANOS) {
      Probe probe = probes.remove();
      readCounts.addCurrentReads(probe.calmReadCount());
      if (rowSource.readCachedRow(probe.key(), 0, probe.key().length, row)) {
        long remainingNanos = findBurstEnd(probe, clock) - probe.startClock();
        if (remainingNanos < PROBE_NANOS) {
          readCounts.addStaleRead(Math.max(0, remainingNanos));
          endedCount++;
        }
      }
    }
    // Without new bursts, the curve must still fall as the calm reads accumulate.
    if (endedCount > 0
        || readCounts.getCurrentCount() > CURVE_REFRESH_FACTOR * curveCalmReadCount) {
      computeCurve();
    }
  }

  /** Returns the start of the earliest long silence in the history, or {@code clock}. */
  private long findBurstEnd(Probe probe, long clock) {
    long writeClock = Versions.getStamp(row.version);
    long endClock = clock - writeClock >= probe.minSilenceNanos() ? writeClock : clock;
    int intervalCount = WriteHistory.countIntervals(row.writeHistory);
    for (int index = 0; index < intervalCount && writeClock > probe.startClock(); index++) {
      long intervalNanos = (long) WriteHistory.getIntervalNanos(row.writeHistory, index);
      writeClock -= intervalNanos;
      endClock = intervalNanos >= probe.minSilenceNanos() ? writeClock : endClock;
    }
    return endClock;
  }

  /** Returns the hazard that a gap adds to each row's own, at the start of each bin of gaps. */
  double[] getCurve() {
    return curve;
  }

  private void computeCurve() {
    curveCalmReadCount = readCounts.getCurrentCount();
    curve = readCounts.computeCurve();
  }

  void halveCounts() {
    readCounts.halveCounts();
    curveCalmReadCount /= 2;
  }

  void encodeCounts(ByteBuffer target) {
    readCounts.encodeCounts(target);
  }

  void decodeCounts(ByteBuffer source) {
    readCounts.decodeCounts(source);
    computeCurve();
  }
}
