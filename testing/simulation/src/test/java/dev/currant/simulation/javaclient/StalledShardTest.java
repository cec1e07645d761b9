package dev.currant.simulation.javaclient;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** See journal/plain-reads-beside-stalls.md. */
final class StalledShardTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stallsOfSingleMembersKeepPlainReadsAtTheOthersWithinTheLimit(boolean hasReadReplicas) {
    StalledShardRun run = new StalledShardRun(1, hasReadReplicas, 10 * SECOND);
    run.addRandomStalls(new SplittableRandom(1), 400 * MILLISECOND);
    assertThat(run.runTraffic()).isEmpty();
    assertThat(run.reads.errors).isEmpty();
    assertThat(run.reads.computePercentileMillis(99)).isLessThan(10);
    assertThat(run.writes).allSatisfy(writes -> assertThat(writes.errors).isEmpty());
  }
}
