package dev.currant.core.estimator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.ReplicaConfig;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The error budgets of all voters of a cluster, when every estimate is stale. */
class ClusterBudgetTest {
  private static final int REGION_COUNT = 3;
  private static final int WINDOW_READ_COUNT = 100_000;

  private final List<ErrorBudget> budgets = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "1, 0.999, 100",
    "17, 0.999, 100",
    "34, 0.999, 100",
    "333, 0.999, 100",
    "334, 0.99, 1000",
    "4, 0.9999, 10",
    "1000, 0.99999, 1",
    "2, 0.999999, 0"
  })
  void allVotersTogetherSpendExactlyTheBudget(int shardCount, double confidence, int budget) {
    resizeCluster(shardCount);
    budgets.forEach(ErrorBudget::markFirstBoot);
    int[] regionCounts = new int[REGION_COUNT];
    for (int index = 0; index < budgets.size(); index++) {
      regionCounts[index % REGION_COUNT] += spendShare(budgets.get(index), confidence);
    }

    assertThat(regionCounts[0] + regionCounts[1] + regionCounts[2]).isEqualTo(budget);
    for (int regionCount : regionCounts) {
      assertThat(regionCount).isBetween(budget / REGION_COUNT - 2, budget / REGION_COUNT + 2);
    }
  }

  @Test
  void sharesRiseOnlyWithTheBudgetOrWithFewerShards() {
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 100_000; index++) {
      int replicaCount = random.nextInt(1, 8);
      int shardCount = random.nextInt(1, 400);
      int voterCount = shardCount * replicaCount;
      int budget = random.nextInt(2_000);
      BudgetShares shares =
          new BudgetShares(random.nextInt(shardCount), random.nextInt(replicaCount), replicaCount);
      assertThat(shares.computeShare(budget, voterCount))
          .isBetween(
              shares.computeShare(budget, voterCount + replicaCount),
              shares.computeShare(budget + 1, voterCount));
    }
  }

  /** Uneven reads, restarts and reshards; a voter spends its share as soon as it has one. */
  @Test
  void noWindowExceedsTheBudget() {
    double confidence = 0.999;
    SplittableRandom random = new SplittableRandom(1);
    resizeCluster(40);
    budgets.forEach(ErrorBudget::markFirstBoot);
    ArrayDeque<Long> staleIndexes = new ArrayDeque<>();
    long readIndex = 0;
    int worstStaleCount = 0;
    int totalStaleCount = 0;
    for (int step = 0; step < 30_000; step++) {
      int nodeIndex = random.nextInt(budgets.size());
      if (random.nextInt(2_000) == 0) {
        resizeCluster(random.nextInt(30, 130));
      } else if (random.nextInt(50) == 0) {
        budgets.set(nodeIndex, createBudget(nodeIndex, budgets.size()));
      } else {
        int answerCount = random.nextInt(1 << random.nextInt(10, 20));
        budgets.get(nodeIndex).addAnswers(confidence, answerCount, true);
        budgets.get(nodeIndex).expireStaleReads();
        readIndex += answerCount;
      }
      while (!staleIndexes.isEmpty() && staleIndexes.element() <= readIndex - WINDOW_READ_COUNT) {
        staleIndexes.remove();
      }
      if (step % 100 == 0 || step % 100 == 1) {
        for (ErrorBudget budget : budgets) {
          for (int count = spendShare(budget, confidence); count > 0; count--) {
            staleIndexes.add(readIndex);
            totalStaleCount++;
          }
        }
      }
      worstStaleCount = Math.max(worstStaleCount, staleIndexes.size());
    }
    assertThat(worstStaleCount).isEqualTo(100);
    assertThat(totalStaleCount).isGreaterThan(500);
  }

  private void resizeCluster(int shardCount) {
    int voterCount = shardCount * REGION_COUNT;
    budgets.subList(Math.min(voterCount, budgets.size()), budgets.size()).clear();
    budgets.forEach(budget -> budget.setAnsweringNodeCount(voterCount));
    while (budgets.size() < voterCount) {
      budgets.add(createBudget(budgets.size(), voterCount));
    }
  }

  private static ErrorBudget createBudget(int nodeIndex, int voterCount) {
    ErrorBudget budget =
        new ErrorBudget(
            ReplicaConfig.createDefault(nodeIndex % REGION_COUNT, AckHold.ALWAYS),
            nodeIndex / REGION_COUNT);
    budget.setAnsweringNodeCount(voterCount);
    return budget;
  }

  private static int spendShare(ErrorBudget budget, double confidence) {
    int count = 0;
    while (budget.tryReserveEstimate(confidence, 0)) {
      budget.settleEstimate(confidence, true);
      count++;
    }
    return count;
  }
}
