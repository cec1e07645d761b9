package dev.currant.core.estimator;

import static dev.currant.core.estimator.ErrorBudget.RETENTION_READ_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.ReplicaConfig;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The budget of the last of three nodes, which gets no part of a remainder. */
class ErrorBudgetTest {
  private static final double CONFIDENCE = 0.999;
  private static final int SHARE = 33;

  private ErrorBudget budget = createBudget(AckHold.ALWAYS);

  private static ErrorBudget createBudget(AckHold ackHold) {
    ErrorBudget budget = new ErrorBudget(ReplicaConfig.createDefault(2, ackHold), 0);
    budget.markFirstBoot();
    return budget;
  }

  private int reserveUntilRefused(double confidence, double risk) {
    int count = 0;
    while (count < 100_000 && budget.tryReserveEstimate(confidence, risk)) {
      count++;
    }
    return count;
  }

  private int spendShare(double confidence) {
    int count = reserveUntilRefused(confidence, 0);
    for (int index = 0; index < count; index++) {
      budget.settleEstimate(confidence, true);
    }
    return count;
  }

  private void answerReads(double confidence, long readCount) {
    AnswerCounter counter = new AnswerCounter(budget);
    for (long count = 1; count <= readCount; count++) {
      counter.countAnswer(confidence);
      if (count % 1_000 == 0) {
        budget.expireStaleReads();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0.9, 3333", "0.99, 333", "0.999, 33", "0.99997, 1", "0.99998, 0"})
  void limitsUnverifiedEstimatesToTheShare(double confidence, int expectedCount) {
    assertThat(reserveUntilRefused(confidence, 0)).isEqualTo(expectedCount);
  }

  @Test
  void releasesOnlyEstimatesThatPassTheAudit() {
    reserveUntilRefused(CONFIDENCE, 0);
    for (int index = 0; index < SHARE; index++) {
      budget.settleEstimate(CONFIDENCE, index < 10);
    }
    assertThat(budget.isExhausted()).isFalse();
    assertThat(spendShare(CONFIDENCE)).isEqualTo(SHARE - 10);
    assertThat(budget.isExhausted()).isTrue();
  }

  @Test
  void keepsPartOfTheShareForSaferEstimates() {
    assertThat(reserveUntilRefused(CONFIDENCE, RiskModel.computeRiskLimit(CONFIDENCE)))
        .isEqualTo(17);
    assertThat(reserveUntilRefused(CONFIDENCE, 1e-6)).isEqualTo(SHARE - 17);
  }

  @Test
  void expiresStaleReadsOnlyByAnswersAtTheirOwnConfidence() {
    spendShare(CONFIDENCE);
    answerReads(0.9989, 3 * RETENTION_READ_COUNT);
    assertThat(budget.hasCapacity(CONFIDENCE)).isFalse();
    answerReads(CONFIDENCE, RETENTION_READ_COUNT);
    assertThat(budget.hasCapacity(CONFIDENCE)).isFalse();
    answerReads(CONFIDENCE, RETENTION_READ_COUNT + 5_000);
    assertThat(spendShare(CONFIDENCE)).isEqualTo(SHARE);
  }

  @Test
  void chargesStaleReadsOfEveryConfidenceToOneShare() {
    spendShare(CONFIDENCE);
    assertThat(spendShare(0.998)).isEqualTo(66 - SHARE);
  }

  @Test
  void capsTheShareAtTheMeanErrorRateOfRecentAnswers() {
    answerReads(CONFIDENCE, 50_000);
    assertThat(spendShare(0.9)).isEqualTo(SHARE);
  }

  @Test
  void assumesThatThePreviousProcessSpentTheShare() {
    budget = new ErrorBudget(ReplicaConfig.createDefault(2, AckHold.ALWAYS), 0);
    answerReads(CONFIDENCE, RETENTION_READ_COUNT - 1_000);
    assertThat(budget.hasCapacity(CONFIDENCE)).isFalse();
    assertThat(budget.isExhausted()).isFalse();
    answerReads(CONFIDENCE, 2_000);
    assertThat(budget.hasCapacity(CONFIDENCE)).isTrue();
    assertThat(budget.hasCapacity(0.99)).isFalse();
  }

  @Test
  void shareShrinksWhenShardsAreAdded() {
    budget.setAnsweringNodeCount(9);
    assertThat(spendShare(CONFIDENCE)).isEqualTo(SHARE / 3);
  }

  @Test
  void shareGrowsOnlyAfterTheRemovedNodesReadsHaveLeftTheWindow() {
    budget.setAnsweringNodeCount(9);
    answerReads(CONFIDENCE, RETENTION_READ_COUNT / 2);
    budget.setAnsweringNodeCount(3);
    answerReads(CONFIDENCE, RETENTION_READ_COUNT * 3 / 4);
    assertThat(budget.hasCapacity(CONFIDENCE)).isFalse();

    answerReads(CONFIDENCE, RETENTION_READ_COUNT / 2);
    assertThat(spendShare(CONFIDENCE)).isEqualTo(SHARE);
  }

  @Test
  void assumesThatAnEvictedConfidenceSpentTheShare() {
    spendShare(CONFIDENCE);
    for (int index = 1; index <= StaleCounterTable.MAX_COUNTER_COUNT; index++) {
      answerReads(0.9 + index * 1e-3, RETENTION_READ_COUNT / 4);
    }
    assertThat(budget.hasCapacity(0.901)).isTrue();
    assertThat(budget.hasCapacity(CONFIDENCE)).isFalse();
  }

  @Test
  void sharesOneLimitAmongThreads() throws InterruptedException {
    AtomicInteger staleCount = new AtomicInteger();
    Runnable spender =
        () -> {
          for (int attempt = 0; attempt < 100_000; attempt++) {
            if (budget.tryReserveEstimate(0.9, 0)) {
              boolean stale = attempt % 16 == 0;
              staleCount.addAndGet(stale ? 1 : 0);
              budget.settleEstimate(0.9, stale);
            }
          }
        };
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      threads.add(Thread.ofPlatform().start(spender));
    }
    for (Thread thread : threads) {
      thread.join();
    }
    assertThat(staleCount.get() + spendShare(0.9)).isEqualTo(3333);
  }

  /** Every estimate is stale, and the confidence changes at random times. */
  @Test
  void keepsEveryWindowOfOneConfidenceWithinTheShare() {
    SplittableRandom random = new SplittableRandom(1);
    ArrayDeque<Long> staleIndexes = new ArrayDeque<>();
    long readIndex = 0;
    int worstStaleCount = 0;
    int totalStaleCount = 0;
    for (int step = 0; step < 1_000; step++) {
      int readCount = random.nextInt(30_000);
      if (random.nextBoolean()) {
        answerReads(0.99, readCount);
        continue;
      }
      answerReads(CONFIDENCE, readCount);
      readIndex += readCount;
      for (int count = random.nextInt(4) == 0 ? spendShare(CONFIDENCE) : 0; count > 0; count--) {
        staleIndexes.add(readIndex);
        totalStaleCount++;
      }
      while (!staleIndexes.isEmpty() && staleIndexes.element() <= readIndex - 100_000) {
        staleIndexes.remove();
      }
      worstStaleCount = Math.max(worstStaleCount, staleIndexes.size());
    }
    assertThat(worstStaleCount).isEqualTo(SHARE);
    assertThat(totalStaleCount).isGreaterThan(10 * SHARE);
  }

  @ParameterizedTest
  @EnumSource(AckHold.class)
  void unverifiedEstimatesCountUnderEveryPolicy(AckHold ackHold) {
    budget = createBudget(ackHold);
    assertThat(reserveUntilRefused(CONFIDENCE, 0)).isEqualTo(SHARE);
  }
}
