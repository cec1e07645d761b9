package dev.currant.simulation.javaclient;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.client.CurrantClient;
import dev.currant.client.Session;
import dev.currant.client.internal.MultiplexingClient;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.JavaClientScenario;
import dev.currant.simulation.server.ServerCluster;
import dev.currant.simulation.server.ServerFaultInjector;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A process that uses one Java client at a time. */
final class Application {

  private static final int MAX_BULK_ROW_COUNT = 30;

  final ClientMachine machine;
  final CallMonitor monitor;

  private final CallHistory history;
  private final SimulationContext context;
  private final JavaClientScenario scenario;
  private final int regionIndex;
  private final ChangeFollower changeFollower;

  /** Null while the process connects, and after its end. */
  private @Nullable CurrantClient client;

  private @Nullable BulkLoad bulkLoad;
  private int defaultSessionId;

  Application(
      CallHistory history,
      JavaClientScenario scenario,
      ServerFaultInjector faults,
      int regionIndex) {
    this.history = history;
    this.context = history.context;
    this.scenario = scenario;
    this.regionIndex = regionIndex;
    this.changeFollower = new ChangeFollower(history);
    this.machine =
        new ClientMachine(history.cluster, regionIndex, history.scenario.meanPointsPerPreemption);
    this.monitor = new CallMonitor(context, scenario, faults, machine);
  }

  /** Tries until a seed answers. */
  void connectClient() {
    var _ =
        MultiplexingClient.connectAsync(
                machine.drawSettings(scenario.nearCacheProbability), machine)
            .whenComplete(
                (connected, failure) -> {
                  client = connected;
                  defaultSessionId = history.createSessionId();
                  if (failure != null) {
                    context.trace().logLine(this + " cannot connect: " + failure);
                    context.events().scheduleAfter(100 * MILLISECOND, this::connectClient);
                  }
                });
  }

  void closeClient() {
    monitor.recordDisturbance(context.getNowNanos());
    getClient().close();
    client = null;
  }

  boolean canCall() {
    return client != null && !machine.isPaused();
  }

  RecordedSession getDefaultSession() {
    return new RecordedSession(history, monitor, regionIndex, defaultSessionId, getClient());
  }

  /**
   * Returns a new session, which continues the one that exported {@code token}, if there is one.
   */
  RecordedSession createSession(int sessionId, @Nullable String token) {
    Session session = getClient().createSession();
    if (token != null) {
      session.importToken(token);
    }
    return new RecordedSession(history, monitor, regionIndex, sessionId, session);
  }

  /** Does nothing while an earlier load is in progress. */
  void startBulkLoad() {
    if (bulkLoad == null || bulkLoad.isFinished()) {
      bulkLoad =
          new BulkLoad(
              getClient(),
              getDefaultSession(),
              machine,
              1 + context.random().nextInt(MAX_BULK_ROW_COUNT));
      bulkLoad.continueLoad();
    }
  }

  void readChanges() {
    changeFollower.continuePass(getClient(), monitor);
  }

  void startScan() {
    new FullScan(getClient(), getDefaultSession()).requestPage(/* cursor= */ 0);
  }

  /** Also requires a connection to each voter, and to each read replica of the region. */
  Optional<String> findUnfinishedWork() {
    long nodeCount =
        history.cluster.listMachines().stream()
            .filter(
                node ->
                    node.getRegionIndex() == regionIndex
                        || !history.scenario.isReadReplica(node.getNodeIndex()))
            .count();
    if (!canCall() || getClient().getStatistics().openConnectionCount() < nodeCount) {
      return Optional.of(this + " lacks a connection");
    }
    if (bulkLoad != null && !bulkLoad.isFinished()) {
      return Optional.of(this + " has an unfinished bulk load");
    }
    return monitor.getOpenCallCount() == 0
        ? Optional.empty()
        : Optional.of(this + " has unfinished calls");
  }

  @Override
  public String toString() {
    return "the Java client in region " + ServerCluster.formatRegion(regionIndex);
  }

  private CurrantClient getClient() {
    return Objects.requireNonNull(client);
  }
}
