package dev.currant.cli;

import dev.currant.bench.distributed.DistributedPlan;
import dev.currant.bench.scenario.Scenario;
import dev.currant.server.config.Address;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bench} that divide a run among several load processes. */
final class DistributedOptions {
  @Option(
      names = "--hub",
      paramLabel = "HOST:PORT",
      required = true,
      description =
          "Where the hub listens. Without --process-index this command is the hub, and prints the report.")
  private String hub = "";

  @Option(
      names = "--processes",
      paramLabel = "N",
      required = true,
      description =
          "The number of load processes: a multiple of the number of regions with traffic.")
  private int processCount;

  @Option(
      names = "--process-index",
      paramLabel = "I",
      description = "Be load process I, from 0. The processes take turns among those regions.")
  private @Nullable Integer processIndex;

  @Option(
      names = "--reuse-catalog",
      paramLabel = "SEED",
      description = "Load nothing, and use the catalog that the run with this seed loaded.")
  private @Nullable Long reusedCatalogSeed;

  @Option(
      names = "--verify-catalog",
      description = "At the end, also read the keys that the traffic did not write.")
  private boolean verifiesCatalog;

  Address parseHubAddress() {
    return Address.parseAddress(hub);
  }

  /** Returns null for the hub. */
  @Nullable Integer getProcessIndex() {
    return processIndex;
  }

  DistributedPlan createPlan(Scenario scenario, @Nullable Instant startTime) {
    return new DistributedPlan(
        scenario, processCount, startTime, reusedCatalogSeed, verifiesCatalog);
  }
}
