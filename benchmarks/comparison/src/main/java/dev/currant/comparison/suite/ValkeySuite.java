package dev.currant.comparison.suite;

import static dev.currant.comparison.resp.RespCommand.CGET;
import static dev.currant.comparison.resp.RespCommand.CMGET;
import static dev.currant.comparison.resp.RespCommand.GET;
import static dev.currant.comparison.resp.RespCommand.MGET;

import dev.currant.bench.mix.KeyDistribution;
import dev.currant.comparison.mix.ClientGroup;
import dev.currant.comparison.mix.MixGenerator;
import dev.currant.comparison.resp.RespCommand;
import dev.currant.comparison.resp.RespWorkload;
import dev.currant.comparison.server.RespStore;
import dev.currant.comparison.server.Workspace;
import dev.currant.comparison.workload.Measurement;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Items read per server CPU-second at saturation, beside a steady stream of writes.
 *
 * @param writesPerSecond over all regions
 */
public record ValkeySuite(
    Workspace workspace, Schedule schedule, Report report, int writesPerSecond) {
  private static final Duration CASE_WARM_UP = Duration.ofSeconds(1);
  private static final List<Case> CASES =
      List.of(
          new Case(createWorkload(MGET, 1), createWorkload(CMGET, 1), "2"),
          new Case(createWorkload(GET, 16), createWorkload(CGET, 16), "2"),
          new Case(createWorkload(GET, 1), createWorkload(CGET, 1), "1.2"));

  private record Case(RespWorkload plain, RespWorkload tagged, String target) {
    String describeMeasure(KeyDistribution distribution) {
      return plain + ", " + distribution;
    }
  }

  public void runSuite(RespStore currant, List<RespStore> valkeys)
      throws IOException, InterruptedException, ExecutionException {
    try (ClientGroup writers = ClientGroup.connectClients(currant, 0)) {
      // The JIT compiler is still free to use the other cores.
      Duration duration = schedule.getWarmUp(Schedule.CURRANT).dividedBy(2L * CASES.size());
      for (Case warmed : CASES) {
        runWorkload(currant, writers, warmed.plain, KeyDistribution.ZIPF, duration);
        runWorkload(currant, writers, warmed.tagged, KeyDistribution.ZIPF, duration);
      }
    }
    for (int round = 0; round < schedule.roundCount(); round++) {
      for (KeyDistribution distribution : schedule.distributions()) {
        for (Case measured : CASES) {
          String measure = measured.describeMeasure(distribution);
          for (RespStore valkey : valkeys) {
            measureCost(measure, valkey.getName(), valkey, measured.plain, distribution);
          }
          measureCost(measure, currant.getName(), currant, measured.plain, distribution);
          measureCost(
              measure, measured.tagged.command().name(), currant, measured.tagged, distribution);
        }
      }
    }
    for (KeyDistribution distribution : schedule.distributions()) {
      for (Case measured : CASES) {
        String measure = measured.describeMeasure(distribution);
        for (RespStore valkey : valkeys) {
          report.addRow(measure, currant.getName(), valkey.getName(), measured.target);
        }
        report.addRow(measure, measured.tagged.command().name(), currant.getName(), "0.8");
      }
    }
  }

  private void measureCost(
      String measure,
      String subject,
      RespStore store,
      RespWorkload workload,
      KeyDistribution distribution)
      throws IOException, InterruptedException, ExecutionException {
    workspace.activateStore(store);
    try (ClientGroup writers = ClientGroup.connectClients(store, 0)) {
      runWorkload(store, writers, workload, distribution, CASE_WARM_UP);
      Measurement result =
          runWorkload(store, writers, workload, distribution, schedule.runDuration());
      report.addFigure(measure, subject, result.getItemsPerCpuSecond(), result);
    }
  }

  private Measurement runWorkload(
      RespStore store,
      ClientGroup writers,
      RespWorkload workload,
      KeyDistribution distribution,
      Duration duration)
      throws IOException, InterruptedException, ExecutionException {
    MixGenerator generator =
        new MixGenerator(writers, List.of(), workspace.dataset.getKeyCount(), distribution);
    FutureTask<Measurement> writes =
        new FutureTask<>(() -> generator.runSteadyWrites(writesPerSecond, duration));
    Thread.ofPlatform().daemon().start(writes);
    Measurement reads =
        store.createDriver(workspace).measureWorkload(workload, distribution, duration);
    if (writes.get().errorCount() > 0) {
      System.err.println(store.getName() + ": writes failed beside the reads: " + writes.get());
    }
    return reads;
  }

  private static RespWorkload createWorkload(RespCommand command, int pipelineDepth) {
    return new RespWorkload(command, 20, pipelineDepth, 50, List.of());
  }
}
