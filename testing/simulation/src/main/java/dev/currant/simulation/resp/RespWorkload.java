package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.SECOND;

import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.ServerFault;
import dev.currant.simulation.scenario.ServerScenario;
import dev.currant.simulation.server.ServerCluster;
import dev.currant.simulation.server.ServerFaultInjector;
import dev.currant.simulation.server.ServerWorkload;
import dev.currant.simulation.storage.KeySpace;
import java.util.List;
import java.util.Optional;

/** All clients of a run with servers. */
public final class RespWorkload implements ServerWorkload {
  private final History history;
  private final FollowUps followUps;
  private final List<FeedReader> feedReaders;

  public RespWorkload(ServerCluster cluster, ServerFaultInjector faults) {
    CommitLog commits =
        new CommitLog(cluster.getContext(), cluster.getScenario().replicas.keyCount);
    this.history = new History(cluster, faults, commits);
    this.followUps = new FollowUps(history);
    cluster.setInstallListener(
        row -> {
          commits.recordInstall(row);
          followUps.observeInstall(KeySpace.decodeKeyIndex(row.getKey()));
        });
    this.feedReaders =
        List.of(
            new FeedReader(history, SECOND / 4),
            new FeedReader(history, 2 * SECOND),
            new FeedReader(history, 10 * SECOND));
  }

  @Override
  public void scheduleTraffic() {
    ServerScenario scenario = history.cluster.getScenario();
    Operator operator = new Operator(history);
    operator.followTopologies(followUps::countKeysEverywhere);
    scenario.serverFaults.stream()
        .filter(fault -> fault.kind() == ServerFault.Kind.FORCED_RECOVERY)
        .forEach(operator::scheduleForcedRecovery);
    for (int count = 0; count < scenario.clientCount; count++) {
      new PipelineClient(history, followUps).scheduleTraffic();
    }
    for (int count = scenario.replicas.moves.isEmpty() ? 1 : 2; count > 0; count--) {
      new LocalWriter(history).scheduleTraffic();
    }
    new ShardScanner(history).scheduleTraffic();
    new LateWriter(history).scheduleTraffic();
    scenario.replicas.faults.stream()
        .filter(fault -> fault.kind() == FaultKind.FREEZE_WITH_STOPPED_CLOCK)
        .forEach(followUps::scheduleReadsAfterStop);
    if (scenario.focus == ServerScenario.Focus.ONE_FAULTY_NODE) {
      scenario.replicas.faults.stream()
          .filter(fault -> fault.kind() == FaultKind.FREEZE)
          .forEach(
              pause ->
                  new BurstClient(history, history.cluster.getMachine(0, pause.nodeIndex()))
                      .scheduleTraffic(pause));
    }
    feedReaders.forEach(FeedReader::startPass);
  }

  @Override
  public void startFinalRequests() {
    feedReaders.forEach(FeedReader::requestStop);
  }

  @Override
  public Optional<String> findUnfinishedWork() {
    if (!feedReaders.stream().allMatch(FeedReader::isFinished)) {
      return Optional.of("the changes feed does not catch up");
    }
    long count = history.getUnansweredCount();
    return count == 0 ? Optional.empty() : Optional.of(count + " commands have no reply");
  }

  @Override
  public void checkHistory() {
    history.checkHistory();
  }

  @Override
  public long getRequestCount() {
    return history.getCommandCount();
  }
}
