package dev.currant.bench.distributed;

import dev.currant.bench.scenario.Scenario;
import dev.currant.bench.scenario.Traffic;
import dev.currant.cluster.json.Json;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the hub and every load process of a run must agree on. The processes take turns among all
 * regions if their count allows it, and otherwise among those that send traffic.
 *
 * @param startTime when the measurement starts on the hub's wall clock, or null for as soon as the
 *     catalog is loaded and the warm-up has ended
 * @param reusedCatalogSeed the seed of the run that loaded the catalog, or null to load one
 * @param verifiesCatalog whether the final reads also cover the keys that the traffic did not write
 */
public record DistributedPlan(
    Scenario scenario,
    int processCount,
    @Nullable Instant startTime,
    @Nullable Long reusedCatalogSeed,
    boolean verifiesCatalog) {
  private static final int MAX_PROCESS_COUNT = 300;
  private static final Set<Traffic.Kind> SUPPORTED_KINDS =
      Set.of(Traffic.Kind.STANDARD, Traffic.Kind.SALE, Traffic.Kind.CHECKOUT);

  public DistributedPlan {
    int regionCount = listProcessRegions(scenario, processCount).size();
    if (processCount < 1 || processCount > MAX_PROCESS_COUNT || processCount % regionCount != 0) {
      throw new IllegalArgumentException(
          "--processes is %d; it must be a multiple of the %d regions, from %d to %d"
              .formatted(processCount, regionCount, regionCount, MAX_PROCESS_COUNT));
    }
    for (Traffic traffic : scenario.traffic()) {
      if (!SUPPORTED_KINDS.contains(traffic.kind())) {
        throw new IllegalArgumentException(
            "traffic '%s' cannot be divided among processes; with --hub, the kind must be standard, sale or checkout"
                .formatted(traffic.name()));
      }
    }
  }

  int getRegionIndex(int processIndex) {
    List<Integer> regionIndexes = listProcessRegions(scenario, processCount);
    return regionIndexes.get(processIndex % regionIndexes.size());
  }

  private static List<Integer> listProcessRegions(Scenario scenario, int processCount) {
    int regionCount = scenario.cluster().listRegions().size();
    if (processCount % regionCount == 0) {
      return IntStream.range(0, regionCount).boxed().toList();
    }
    return scenario.traffic().stream()
        .flatMap(
            entry -> Stream.concat(entry.readRegions().stream(), entry.writeRegions().stream()))
        .distinct()
        .sorted()
        .toList();
  }

  List<Traffic> divideTraffic() {
    int processesPerRegion = processCount / listProcessRegions(scenario, processCount).size();
    return scenario.traffic().stream().map(entry -> entry.divideRates(processesPerRegion)).toList();
  }

  /** Returns the first catalog key that a process loads; the next process's ends its range. */
  int computeFirstKeyIndex(int processIndex) {
    return (int) ((long) scenario.catalog().keyCount() * processIndex / processCount);
  }

  /** Returns a hash that differs between processes with different scenarios or options. */
  int computeFingerprint() {
    return Json.MAPPER.writeValueAsString(this).hashCode();
  }
}
