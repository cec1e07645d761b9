package dev.currant.simulation.javaclient;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.client.BulkWriter;
import dev.currant.client.RequestOptions;
import dev.currant.history.ReadRecord;
import dev.currant.simulation.resp.CommitLog;
import dev.currant.simulation.resp.Operator;
import dev.currant.simulation.scenario.JavaClientScenario;
import dev.currant.simulation.server.ServerCluster;
import dev.currant.simulation.server.ServerFaultInjector;
import dev.currant.simulation.server.ServerWorkload;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** One application with the real Java client in each region. */
public final class JavaClientWorkload implements ServerWorkload {
  private static final long CONNECT_DELAY_NANOS = 20 * MILLISECOND;

  private enum Stage {
    TRAFFIC,
    FINAL_READS,
    CLOSING
  }

  private final CallHistory history;
  private final List<Application> applications;
  private final CallGenerator generator;
  private Stage stage = Stage.TRAFFIC;

  public JavaClientWorkload(
      ServerCluster cluster, JavaClientScenario scenario, ServerFaultInjector faults) {
    CommitLog commits =
        new CommitLog(cluster.getContext(), cluster.getScenario().replicas.keyCount);
    cluster.setInstallListener(commits::recordInstall);
    Operator.startOperator(cluster, faults, commits);
    cluster.getContext().trace().logLine(scenario.toString());
    history = new CallHistory(cluster, commits);
    applications =
        history
            .scenario
            .streamRegions()
            .mapToObj(regionIndex -> new Application(history, scenario, faults, regionIndex))
            .toList();
    generator = new CallGenerator(history, scenario, applications);
  }

  @Override
  public void scheduleTraffic() {
    history
        .context
        .events()
        .scheduleAfter(CONNECT_DELAY_NANOS, () -> applications.forEach(Application::connectClient));
    generator.scheduleTraffic();
  }

  /** Once the traffic has ended, reads every key by quorum, and then closes the clients. */
  @Override
  public Optional<String> findUnfinishedWork() {
    if (stage == Stage.CLOSING) {
      return applications.stream()
          .filter(application -> !application.machine.host.listSockets().isEmpty())
          .findFirst()
          .map(application -> application + " has left a socket open");
    }
    Optional<String> work =
        applications.stream()
            .flatMap(application -> application.findUnfinishedWork().stream())
            .findFirst();
    if (work.isPresent()) {
      return work;
    }
    if (stage == Stage.TRAFFIC) {
      stage = Stage.FINAL_READS;
      IntStream.range(0, history.scenario.keyCount).forEach(this::readUntilSuccess);
    } else {
      stage = Stage.CLOSING;
      applications.forEach(Application::closeClient);
    }
    return Optional.of("the stage " + stage + " has only begun");
  }

  @Override
  public void checkHistory() {
    history.checkHistory();
  }

  @Override
  public long getRequestCount() {
    return applications.stream().mapToLong(application -> application.monitor.getCallCount()).sum();
  }

  @Override
  public void startFinalRequests() {}

  /** A bulk request whose connection has failed ends only at its expiry. */
  @Override
  public long getFinalTimeoutNanos() {
    return BulkWriter.WRITE_DEADLINE.toNanos();
  }

  private void readUntilSuccess(int keyIndex) {
    applications
        .getFirst()
        .getDefaultSession()
        .readKey(
            keyIndex,
            RequestOptions.DEFAULT.withQuorum(true),
            ReadRecord.Mode.FINAL,
            succeeded -> {
              if (!succeeded) {
                readUntilSuccess(keyIndex);
              }
            });
  }
}
