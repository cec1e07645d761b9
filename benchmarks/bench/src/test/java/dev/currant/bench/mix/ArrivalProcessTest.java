package dev.currant.bench.mix;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.bench.runtime.Timeline;
import dev.currant.bench.scenario.Traffic;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ArrivalProcessTest {
  @Test
  void arrivesAtItsRateOnlyDuringBursts() {
    assertThat(countThousandsBySecond(new Traffic.Timing(2, 9, 1, 2, 0)))
        .containsExactly(0, 0, 10, 0, 0, 10, 0, 0, 10, 0);
  }

  @Test
  void reachesItsRateAtTheEndOfTheRamp() {
    assertThat(countThousandsBySecond(new Traffic.Timing(2, 9, 100, 0, 5)))
        .containsExactly(0, 0, 1, 3, 5, 7, 9, 10, 10, 0);
  }

  private static int[] countThousandsBySecond(Traffic.Timing timing) {
    int[] countsBySecond = new int[10];
    var process =
        new ArrivalProcess(
            timing,
            new Timeline(0),
            10_000,
            new SplittableRandom(1),
            nanos -> countsBySecond[(int) (nanos / 1_000_000_000)]++);
    while (process.getNextArrivalNanos() != Long.MAX_VALUE) {
      process.runNextArrival();
    }
    return Arrays.stream(countsBySecond).map(count -> Math.round(count / 1000f)).toArray();
  }
}
