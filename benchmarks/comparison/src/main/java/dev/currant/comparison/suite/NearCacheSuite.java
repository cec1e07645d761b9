package dev.currant.comparison.suite;

import static dev.currant.comparison.mix.ClientGroup.REGION_COUNT;

import dev.currant.bench.mix.KeyDistribution;
import dev.currant.comparison.mix.ClientGroup;
import dev.currant.comparison.mix.MixGenerator;
import dev.currant.comparison.mix.StaleReadCounter;
import dev.currant.comparison.server.CachingStore;
import dev.currant.comparison.server.Workspace;
import dev.currant.comparison.workload.Measurement;
import dev.currant.comparison.workload.Stopwatch;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** One caching client in the far region: its CPU time plus its node's, and its stale reads. */
public record NearCacheSuite(Workspace workspace, Schedule schedule, Report report) {
  private static final double ITEMS_PER_SECOND = 50_000;
  private static final List<String> MEASURES =
      List.of("items per CPU-second of client and node", "stale items", "failed items");

  private enum Phase {
    MIX,
    SALE,
    SALE_AND_CUT
  }

  private record Subject(CachingStore store, StaleReadCounter client) {}

  public void runSuite(CachingStore currant, CachingStore valkey)
      throws IOException, InterruptedException {
    try (StaleReadCounter currantClient = connectClients(currant);
        StaleReadCounter valkeyClient = connectClients(valkey)) {
      List<Subject> subjects =
          List.of(new Subject(currant, currantClient), new Subject(valkey, valkeyClient));
      for (Subject subject : subjects) {
        workspace.activateForWarmUp(subject.store);
        runTraffic(subject, Phase.SALE, schedule.getWarmUp(subject.store.getName()));
      }
      for (int round = 0; round < schedule.roundCount(); round++) {
        for (Subject subject : subjects) {
          workspace.activateStore(subject.store);
          runTraffic(subject, Phase.MIX, Duration.ofSeconds(1));
          measurePhase(subject, Phase.MIX);
          measurePhase(subject, Phase.SALE);
          subject.store.getRegions().setFarLinkCut(true);
          measurePhase(subject, Phase.SALE_AND_CUT);
          subject.store.getRegions().setFarLinkCut(false);
        }
      }
    }
    for (String measure : MEASURES) {
      for (Phase phase : Phase.values()) {
        report.addRow(measure + ", " + phase, currant.getName(), valkey.getName(), "");
      }
    }
  }

  private StaleReadCounter connectClients(CachingStore store) {
    return new StaleReadCounter(
        IntStream.range(0, REGION_COUNT).mapToObj(store::connectVersionedClient).toList(),
        workspace.dataset.getKeyCount());
  }

  private void measurePhase(Subject subject, Phase phase) throws InterruptedException {
    long startStaleCount = subject.client.getStaleReadCount();
    long startHitCount = subject.client.getCacheHitCount();
    Stopwatch nodeStopwatch = new Stopwatch(List.of(subject.store.getNodes().getLast()));
    MixGenerator.Result result = runTraffic(subject, phase, schedule.runDuration());
    Measurement reads = result.reads();
    Measurement node = nodeStopwatch.createMeasurement(0, 0, reads.latencyMicros());
    String details =
        "%s; node %.2f cores; %.1f%% hits; write p50 %.0f ms, %d failed writes"
            .formatted(
                reads,
                node.cpuSeconds() / node.seconds(),
                100.0 * (subject.client.getCacheHitCount() - startHitCount) / reads.itemCount(),
                result.writes().getLatencyMillis(50),
                result.writes().errorCount());
    double[] figures = {
      reads.getItemsPerCpuSecond(),
      (double) (subject.client.getStaleReadCount() - startStaleCount),
      (double) reads.errorCount()
    };
    for (int index = 0; index < figures.length; index++) {
      report.addFigure(
          MEASURES.get(index) + ", " + phase, subject.store.getName(), figures[index], details);
    }
  }

  private MixGenerator.Result runTraffic(Subject subject, Phase phase, Duration duration)
      throws InterruptedException {
    MixGenerator generator =
        new MixGenerator(
            new ClientGroup(
                List.of(subject.client), Collections.nCopies(REGION_COUNT, subject.client)),
            List.of(ProcessHandle.current(), subject.store.getNodes().getLast()),
            workspace.dataset.getKeyCount(),
            KeyDistribution.ZIPF);
    return phase == Phase.MIX
        ? generator.runMix(ITEMS_PER_SECOND, duration)
        : generator.runMixWithSale(ITEMS_PER_SECOND, duration);
  }
}
