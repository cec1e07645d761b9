package dev.currant.bench.mix;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.bench.runtime.Timeline;
import dev.currant.bench.scenario.Traffic;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class OpenLoopTest {
  @Test
  void sendsOverdueReadsInOrderWithHalfOfTheItemsInPages() {
    int[] itemCountsBySize = new int[21];
    List<Long> scheduledTimes = new ArrayList<>();
    Traffic.Timing timing = new Traffic.Timing(0, 10, 10, 0, 0);
    OpenLoop loop =
        new OpenLoop(
            new Timeline(System.nanoTime() - Timeline.convertToNanos(10)), new SplittableRandom(1));
    loop.addSources(timing, List.of(new OpenLoop.Source(0, _ -> itemCountsBySize[0]++)));
    loop.addSources(
        timing,
        OpenLoop.createReadSources(
            20_000,
            20,
            () -> 0,
            (keyIndexes, scheduledNanos) -> {
              itemCountsBySize[keyIndexes.length] += keyIndexes.length;
              scheduledTimes.add(scheduledNanos);
            }));

    loop.runArrivals();

    assertThat(scheduledTimes).isSorted();
    assertThat(itemCountsBySize[0]).as("arrivals at rate 0").isZero();
    assertThat(itemCountsBySize[1]).isBetween(95_000, 105_000);
    assertThat(itemCountsBySize[20]).isBetween(95_000, 105_000);
  }
}
