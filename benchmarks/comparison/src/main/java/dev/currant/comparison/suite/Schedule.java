package dev.currant.comparison.suite;

import dev.currant.bench.mix.KeyDistribution;
import java.time.Duration;
import java.util.List;

/**
 * What a suite repeats, and for how long.
 *
 * @param warmUp Cassandra's time under load before its first run; Currant gets a third of it
 */
public record Schedule(
    int roundCount, List<KeyDistribution> distributions, Duration runDuration, Duration warmUp) {
  static final String CURRANT = "Currant";
  static final String CASSANDRA = "Cassandra";

  Duration getWarmUp(String storeName) {
    return storeName.equals(CASSANDRA) ? warmUp : warmUp.dividedBy(3);
  }
}
