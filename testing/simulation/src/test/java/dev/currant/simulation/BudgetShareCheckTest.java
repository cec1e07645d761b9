package dev.currant.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.currant.core.api.AckHold;
import dev.currant.history.StaleSeries;
import dev.currant.simulation.check.BudgetShareCheck;
import dev.currant.simulation.check.Violation;
import dev.currant.simulation.scenario.Scenario;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BudgetShareCheckTest {
  @ParameterizedTest
  @CsvSource({
    "ALWAYS, 10, 10, false",
    "ALWAYS, 10, 11, true",
    "ALWAYS, 300, 1, true",
    "OFF, 300, 99, true"
  })
  void shardMayUseOnlyItsShare(
      AckHold ackHold, int shardCount, int staleCount, boolean expectsViolation) {
    Scenario scenario = new Scenario(0, 3, 2);
    scenario.ackHold = ackHold;
    scenario.shardCount = shardCount;
    StaleSeries series =
        new StaleSeries(
            null, 0.999, false, false, 5000, staleCount, staleCount, staleCount / 100.0);

    Throwable thrown =
        catchThrowable(new BudgetShareCheck(scenario, List.of(series))::checkUsedShare);

    assertThat(thrown instanceof Violation).isEqualTo(expectsViolation);
  }
}
