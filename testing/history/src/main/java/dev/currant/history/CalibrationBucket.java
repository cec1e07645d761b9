package dev.currant.history;

/**
 * The estimated reads whose stated confidence is at least {@code minConfidence} and below the next
 * bucket's.
 *
 * @param meanStatedRisk the mean of 1 minus the stated confidence
 * @param staleShareLow the lower end of the 95% Wilson interval of the stale share. The interval
 *     assumes independent reads; stale reads come in bursts, so the true one is wider.
 */
public record CalibrationBucket(
    double minConfidence,
    long readCount,
    long staleCount,
    double meanStatedRisk,
    double staleShareLow,
    double staleShareHigh) {}
