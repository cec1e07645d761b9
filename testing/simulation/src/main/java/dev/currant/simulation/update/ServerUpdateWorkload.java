package dev.currant.simulation.update;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.simulation.resp.CommitLog;
import dev.currant.simulation.resp.Operator;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.ServerScenario;
import dev.currant.simulation.server.ServerCluster;
import dev.currant.simulation.server.ServerFaultInjector;
import dev.currant.simulation.server.ServerWorkload;
import java.util.List;
import java.util.Optional;

/** Bursts of updates, writes and reads of a few keys, from Java clients and from pipelines. */
public final class ServerUpdateWorkload implements ServerWorkload {
  private static final int MAX_KEY_COUNT = 12;
  private static final long MAX_BURST_INTERVAL_NANOS = 30 * MILLISECOND;

  private final SimulationContext context;
  private final ServerScenario scenario;
  private final UpdateHistory history;
  private final List<JavaUpdater> applications;
  private final List<PipelineUpdater> pipelines;

  public ServerUpdateWorkload(ServerCluster cluster, ServerFaultInjector faults) {
    context = cluster.getContext();
    scenario = cluster.getScenario();
    history = new UpdateHistory(context, cluster.getReplicas());
    applications =
        scenario
            .replicas
            .streamRegions()
            .mapToObj(regionIndex -> new JavaUpdater(cluster, history, regionIndex))
            .toList();
    pipelines =
        cluster.listMachines().stream()
            .map(node -> new PipelineUpdater(cluster, history, node))
            .toList();
    Operator.startOperator(cluster, faults, new CommitLog(context, /* keyCount= */ 0));
  }

  @Override
  public void scheduleTraffic() {
    context
        .events()
        .scheduleAfter(20 * MILLISECOND, () -> applications.forEach(JavaUpdater::connectClient));
    for (long timeNanos = 0; timeNanos < scenario.trafficEndNanos; ) {
      context.events().scheduleAt(timeNanos, this::sendBurst);
      timeNanos =
          scenario.skipIdleInterval(
              timeNanos + context.random().nextLong(MAX_BURST_INTERVAL_NANOS));
    }
  }

  private void sendBurst() {
    int keyIndex = context.random().nextInt(Math.min(MAX_KEY_COUNT, scenario.replicas.keyCount));
    int requestCount = context.drawBoolean(0.7) ? 1 : context.random().nextInt(2, 7);
    if (context.drawBoolean(0.5)) {
      context
          .drawElement(applications)
          .startCalls(keyIndex, requestCount, context.drawBoolean(0.3));
    } else {
      context.drawElement(pipelines).sendPipeline(keyIndex, requestCount, context.drawBoolean(0.3));
    }
  }

  @Override
  public void startFinalRequests() {
    pipelines.forEach(PipelineUpdater::closeIfOrphaned);
    for (int keyIndex = 0;
        keyIndex < Math.min(MAX_KEY_COUNT, scenario.replicas.keyCount);
        keyIndex++) {
      context.drawElement(pipelines).sendPipeline(keyIndex, 2, /* tagged= */ false);
    }
  }

  @Override
  public Optional<String> findUnfinishedWork() {
    int count = history.getOpenRequestCount();
    return count == 0 ? Optional.empty() : Optional.of(count + " requests have no reply");
  }

  @Override
  public void checkHistory() {
    history.checkHistory();
  }

  @Override
  public long getRequestCount() {
    return history.getRequestCount();
  }
}
