package dev.currant.core.estimator;

import dev.currant.core.api.ReplicaConfig;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * This node's share of the stale reads that a window of 100,000 reads may hold.
 *
 * <p>An estimate counts as stale until the audit has verified it, and the shares of all answering
 * nodes sum to at most a window's budget. See journal/error-budget.md.
 *
 * <p>Thread-safe, except where noted.
 */
public final class ErrorBudget {
  private static final long WINDOW_READ_COUNT = 100_000;

  /** The error rate 1-p is in units of 10^-9, the precision of a confidence. */
  private static final long ERROR_RATE_SCALE = 1_000_000_000;

  /** One window, and as much again for reads that arrive in another order than they were sent. */
  static final long RETENTION_READ_COUNT = 2 * WINDOW_READ_COUNT;

  private static final long MIN_MEAN_READ_COUNT = 4_096;

  private final BudgetShares shares;
  private volatile int answeringNodeCount;
  private final AtomicInteger unverifiedCount = new AtomicInteger();
  private final StaleCounter overallCounter = new StaleCounter(false);
  private final StaleCounterTable countersByConfidence = new StaleCounterTable();
  private final AtomicLong errorRateSum = new AtomicLong();

  /** A window of mixed confidences has the budget of their mean, which caps every share. */
  private volatile long meanErrorRate = ERROR_RATE_SCALE;

  /** A copy, since every waiting page reads it, and the counter's cache line changes often. */
  private volatile long totalStaleCount;

  private long meanStartAnswerCount;
  private long meanStartErrorRateSum;

  public ErrorBudget(ReplicaConfig config, int shardIndex) {
    this.shares = new BudgetShares(shardIndex, config.replicaIndex(), config.replicaCount());
    this.answeringNodeCount = config.answeringNodeCount();
  }

  /** Removed nodes may have spent their shares, so a larger share starts as spent. */
  public void setAnsweringNodeCount(int nodeCount) {
    if (nodeCount < answeringNodeCount) {
      countersByConfidence.markHistoryUnknown();
    }
    answeringNodeCount = nodeCount;
  }

  /** Declares, before the first read, that no earlier process can have spent this node's share. */
  public void markFirstBoot() {
    countersByConfidence.markHistoryComplete();
  }

  /**
   * Reserves the budget for one estimate, until {@link #settleEstimate}. An estimate may fill 1 -
   * {@code risk} / (1-p) of the share, which keeps the rest for safer ones.
   */
  public boolean tryReserveEstimate(double confidence, double risk) {
    double limit = Math.ceil((double) computeLimit(confidence) * (1 - risk / (1 - confidence)));
    // The stale count is read second, so an estimate that is settled meanwhile is not missed.
    if ((double) (unverifiedCount.incrementAndGet() + countStaleReads(confidence)) <= limit) {
      return true;
    }
    unverifiedCount.decrementAndGet();
    return false;
  }

  /** Returns whether an estimate without risk could be reserved now. */
  public boolean hasCapacity(double confidence) {
    return unverifiedCount.get() + countStaleReads(confidence) < computeLimit(confidence);
  }

  /** Ends a reservation with the result of the audit. */
  public void settleEstimate(double confidence, boolean stale) {
    if (stale) {
      addStaleRead();
      countersByConfidence.getOrCreateCounter(confidence).addStaleRead();
    }
    unverifiedCount.decrementAndGet();
  }

  private synchronized void addStaleRead() {
    overallCounter.addStaleRead();
    totalStaleCount = overallCounter.getTotalCount();
  }

  /**
   * Counts single-replica answers, which move stale reads out of the window. Those at confidence 0
   * do not count, since each may spend all the budget that it adds.
   *
   * @param frequent whether the confidence is common enough for a counter of its own
   */
  void addAnswers(double confidence, int answerCount, boolean frequent) {
    if (confidence == 0) {
      return;
    }
    errorRateSum.addAndGet(answerCount * computeErrorRate(confidence));
    overallCounter.addAnswers(answerCount);
    if (frequent) {
      countersByConfidence.getOrCreateCounter(confidence).addAnswers(answerCount);
    }
  }

  /** Releases the stale reads that have left the window. For the replica thread. */
  void expireStaleReads() {
    updateMeanErrorRate();
    overallCounter.expireAfterAnswers(RETENTION_READ_COUNT);
    for (StaleCounterTable.Mapping mapping : countersByConfidence.getMappings()) {
      mapping.counter.expireAfterAnswers(RETENTION_READ_COUNT);
    }
  }

  /** Returns how many answers have advanced the window since the start. */
  public long getAnswerCount() {
    return overallCounter.getAnswerCount();
  }

  /** Returns how many estimates have failed the audit since the start. */
  public long getTotalStaleCount() {
    return totalStaleCount;
  }

  /** Returns whether estimates that failed the audit have stopped estimates at some confidence. */
  public boolean isExhausted() {
    for (StaleCounterTable.Mapping mapping : countersByConfidence.getMappings()) {
      // A confidence that is no longer in use keeps its count, but the overall counter does not.
      long staleCount = Math.min(mapping.counter.getKnownCount(), overallCounter.getKnownCount());
      if (staleCount > 0 && staleCount >= computeLimit(mapping.confidence)) {
        return true;
      }
    }
    return false;
  }

  /** An estimate lies in the windows of its own confidence and in those of all reads. */
  private long countStaleReads(double confidence) {
    return Math.max(
        overallCounter.getMaxPossibleCount(), countersByConfidence.getMaxPossibleCount(confidence));
  }

  private long computeLimit(double confidence) {
    long errorRate = Math.min(computeErrorRate(confidence), meanErrorRate);
    return shares.computeShare(
        errorRate * WINDOW_READ_COUNT / ERROR_RATE_SCALE, answeringNodeCount);
  }

  /** Averages over this node's part of a window. */
  private void updateMeanErrorRate() {
    long sum = errorRateSum.get();
    long answerCount = overallCounter.getAnswerCount();
    long newAnswerCount = answerCount - meanStartAnswerCount;
    if (newAnswerCount >= Math.max(MIN_MEAN_READ_COUNT, WINDOW_READ_COUNT / answeringNodeCount)) {
      meanErrorRate = (sum - meanStartErrorRateSum) / newAnswerCount;
      meanStartAnswerCount = answerCount;
      meanStartErrorRateSum = sum;
    } else if (meanStartAnswerCount == 0 && answerCount > 0) {
      meanErrorRate = sum / answerCount;
    }
  }

  private static long computeErrorRate(double confidence) {
    return Math.round((1 - confidence) * ERROR_RATE_SCALE);
  }
}
