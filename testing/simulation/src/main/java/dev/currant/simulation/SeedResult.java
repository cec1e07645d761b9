package dev.currant.simulation;

import java.util.List;
import java.util.stream.Stream;

/**
 * The outcome of one seed.
 *
 * @param replicaRun the first failed run without servers, or else the first
 */
public record SeedResult(SimulationResult replicaRun, ServerSimulation.Result serverRun) {
  public long getSeed() {
    return replicaRun.scenario().seed;
  }

  /** Returns an empty list if every check passed. */
  public List<String> violations() {
    return Stream.concat(replicaRun.violations().stream(), serverRun.violations().stream())
        .toList();
  }
}
