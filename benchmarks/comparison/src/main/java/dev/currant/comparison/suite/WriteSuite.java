package dev.currant.comparison.suite;

import dev.currant.bench.mix.KeyDistribution;
import dev.currant.comparison.mix.ClientGroup;
import dev.currant.comparison.mix.MixGenerator;
import dev.currant.comparison.server.Store;
import dev.currant.comparison.server.Workspace;
import dev.currant.comparison.workload.Measurement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Writes that two of three replicas have flushed, from all regions, per core of all three nodes.
 */
public record WriteSuite(Workspace workspace, Schedule schedule, Report report) {
  /** The best window differs between stores, so each run takes the better of these. */
  private static final List<Integer> WINDOW_SIZES_PER_CORE = List.of(256, 2048);

  private static final Duration SETTLING_TIME = Duration.ofSeconds(2);

  public void runSuite(Store currant, Store cassandra) throws InterruptedException {
    List<Store> stores = List.of(cassandra, currant);
    for (Store store : stores) {
      workspace.activateForWarmUp(store);
      runWrites(
          store,
          KeyDistribution.UNIFORM,
          WINDOW_SIZES_PER_CORE.getFirst(),
          schedule.getWarmUp(store.getName()));
    }
    for (KeyDistribution distribution : schedule.distributions()) {
      String perCore = "saved writes/s per core, " + distribution;
      String perCpuSecond = "per CPU-second, " + distribution;
      for (int round = 0; round < schedule.roundCount(); round++) {
        for (Store store : stores) {
          Measurement best = measureBestWindow(store, distribution);
          report.addFigure(perCore, store.getName(), best.getItemsPerSecond() / countCores(), best);
          report.addFigure(
              perCpuSecond, store.getName(), best.getItemsPerCpuSecond(), "the same run");
        }
      }
      report.addRow(perCore, currant.getName(), cassandra.getName(), "2");
      report.addRow(perCpuSecond, currant.getName(), cassandra.getName(), "");
    }
  }

  private Measurement measureBestWindow(Store store, KeyDistribution distribution)
      throws InterruptedException {
    workspace.activateStore(store);
    List<Measurement> runs = new ArrayList<>();
    for (int windowSize : WINDOW_SIZES_PER_CORE) {
      runs.add(runWrites(store, distribution, windowSize, schedule.runDuration()));
      System.err.printf("  window %d per core: %s%n", windowSize, runs.getLast());
    }
    return Collections.max(runs, Comparator.comparingDouble(Measurement::getItemsPerSecond));
  }

  private Measurement runWrites(
      Store store, KeyDistribution distribution, int windowSizePerCore, Duration duration)
      throws InterruptedException {
    Thread.sleep(SETTLING_TIME);
    try (ClientGroup clients = ClientGroup.connectClients(store, 0)) {
      return new MixGenerator(
              clients, store.getNodes(), workspace.dataset.getKeyCount(), distribution)
          .runWrites(windowSizePerCore * countCores(), duration);
    }
  }

  private int countCores() {
    return ClientGroup.REGION_COUNT * workspace.cores.getCoresPerNode();
  }
}
