package dev.currant.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.ReplicaConfig;
import dev.currant.simulation.traffic.CatalogSize;
import dev.currant.simulation.traffic.Geometry;
import dev.currant.simulation.traffic.TrafficResult;
import dev.currant.simulation.traffic.TrafficRun;
import dev.currant.simulation.traffic.TrafficScenario;
import dev.currant.simulation.traffic.TrafficSettings;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A few traffic scenarios on the headline geometry at 1% loss, with short warm-ups. */
class TrafficScenarioTest {
  /** Pages double the share of slow requests, which must stay under 1%. */
  private static final double MAX_SLOW_READ_PERCENT = 0.5;

  private static TrafficResult runAndCheck(
      TrafficScenario scenario, AckHold ackHold, int warmUpSeconds) {
    return runAndCheck(scenario, ackHold, warmUpSeconds, 1);
  }

  private static TrafficResult runAndCheck(
      TrafficScenario scenario, AckHold ackHold, int warmUpSeconds, long seed) {
    TrafficResult result =
        TrafficRun.runScenario(
            new TrafficSettings(
                scenario,
                ackHold,
                Geometry.HEADLINE,
                1,
                CatalogSize.DENSE,
                warmUpSeconds,
                ReplicaConfig.DEFAULT_MAX_ESTIMATE_GAP_NANOS,
                /* tokenless= */ false,
                /* confidence= */ 0.999,
                seed));
    assertThat(result.findBrokenPromises()).as(result.formatRow()).isEmpty();
    return result;
  }

  /** Returns the worst window of each of seeds 1 to {@code seedCount}, in ascending order. */
  private static double[] listBudgetShares(
      TrafficScenario scenario, AckHold ackHold, int warmUpSeconds, int seedCount) {
    return LongStream.rangeClosed(1, seedCount)
        .parallel()
        .mapToObj(seed -> runAndCheck(scenario, ackHold, warmUpSeconds, seed))
        .mapToDouble(result -> result.report().findWorstBudgetShare())
        .sorted()
        .toArray();
  }

  @Test
  void defaultHoldKeepsTheSaleKeyFast() {
    TrafficResult result = runAndCheck(TrafficScenario.SALE, AckHold.ALWAYS, 1);

    assertThat(result.slowSaleReadPercent()).isLessThan(MAX_SLOW_READ_PERCENT);
    assertThat(result.staleFromSavePercent()).isGreaterThan(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"VOTER_FROZEN", "VOTER_DEAD"})
  void readReplicasKeepTheSaleKeyFastThroughAnOutage(TrafficScenario scenario) {
    TrafficResult result = runAndCheck(scenario, AckHold.ALWAYS, 1);

    assertThat(result.slowSaleReadPercent()).isLessThan(MAX_SLOW_READ_PERCENT);
    assertThat(result.saleP99Millis()).isLessThan(3);
    // Before its stamp, a write takes a round trip of 12 or 62 ms, and a heartbeat.
    assertThat(result.writeP50Millis()).isLessThan(90 + 12 + 2);
    assertThat(result.farWriteP50Millis()).isLessThan(90 + 62 + 2);
  }

  /**
   * The lower bound shows that the followers receive estimates. The share has a mean of 0.06 and a
   * standard deviation of 0.03, so 0.04 is two standard errors below the mean of 12 seeds.
   */
  @Test
  void suddenFollowersStopEstimatesWithinTheBudget() {
    double[] budgetShares = listBudgetShares(TrafficScenario.FOLLOWERS_1000, AckHold.OFF, 10, 12);

    assertThat(Arrays.stream(budgetShares).average().orElseThrow()).isGreaterThanOrEqualTo(0.04);
    assertThat(budgetShares[11]).isLessThanOrEqualTo(1.0);
  }

  /** No news of the burst can arrive in time. The far node has a third of the budget. */
  @Test
  void burstJustPastTheHorizonSpendsAtMostOneShare() {
    double worstBudgetShare =
        listBudgetShares(TrafficScenario.BURST_AT_STALL, AckHold.ALWAYS, 20, 3)[2];

    assertThat(worstBudgetShare).isBetween(0.1, 1 / 3.0);
  }

  @Test
  void burstOfUnheldWritesSpendsAtMostOneShare() {
    TrafficResult result = runAndCheck(TrafficScenario.BURST_AT_STALL, AckHold.OFF, 10);

    assertThat(result.report().findWorstBudgetShare()).isLessThanOrEqualTo(1 / 3.0);
  }

  @ParameterizedTest
  @EnumSource(names = {"OFF", "ADAPTIVE"})
  void outageDoesNotWidenTheAllowedGap(AckHold ackHold) {
    TrafficResult result = runAndCheck(TrafficScenario.FOLLOWERS_AFTER_CUT, ackHold, 10);

    assertThat(result.latestEstimateInCutMillis()).isLessThan(45);
  }

  /** The far reads within one gap exceed the error budget, so the whole shard is held. */
  @Test
  void adaptiveHoldKeepsReadsFastBeyondTheErrorBudget() {
    TrafficResult result = runAndCheck(TrafficScenario.CALM, AckHold.ADAPTIVE, 25);

    assertThat(result.slowReadPercent()).isLessThan(MAX_SLOW_READ_PERCENT);
  }

  @Test
  void adaptiveHoldAcknowledgesColdWritesEarlyAndKeepsReadsFast() {
    TrafficResult result = runAndCheck(TrafficScenario.CALM_LOW_CONFIDENCE, AckHold.ADAPTIVE, 25);

    assertThat(result.slowReadPercent()).isLessThan(MAX_SLOW_READ_PERCENT);
    assertThat(result.writeP50Millis()).isLessThan(34);
  }
}
