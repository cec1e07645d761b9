package dev.currant.core.estimator;

import java.nio.ByteBuffer;

/**
 * Counts sampled reads that would be current behind any gap, and those that would be stale behind a
 * gap of at least some length. Owned by the replica thread.
 */
final class GapReadCounts {
  static final int ENCODED_BYTES = (AgeBins.COUNT + 1) * Float.BYTES;

  /** By that length. */
  private final float[] staleCounts = new float[AgeBins.COUNT];

  private float currentCount;

  void addCurrentReads(int readCount) {
    currentCount += readCount;
  }

  void addStaleRead(long minGapNanos) {
    staleCounts[AgeBins.getBin(AgeBins.findPosition(minGapNanos))]++;
  }

  float getCurrentCount() {
    return currentCount;
  }

  /** Returns -ln of the share of current reads, at the start of each bin of gaps. */
  double[] computeCurve() {
    double[] curve = new double[AgeBins.COUNT + 1];
    double staleCount = 0;
    for (int bin = 0; bin < AgeBins.COUNT; bin++) {
      staleCount += staleCounts[bin];
      curve[bin + 1] = Math.log1p(staleCount / (currentCount + 1));
    }
    return curve;
  }

  void halveCounts() {
    currentCount /= 2;
    for (int bin = 0; bin < AgeBins.COUNT; bin++) {
      staleCounts[bin] /= 2;
    }
  }

  void encodeCounts(ByteBuffer target) {
    target.asFloatBuffer().put(currentCount).put(staleCounts);
    target.position(target.position() + ENCODED_BYTES);
  }

  void decodeCounts(ByteBuffer source) {
    currentCount = source.getFloat();
    source.asFloatBuffer().get(staleCounts);
    source.position(source.position() + AgeBins.COUNT * Float.BYTES);
  }
}
