package dev.currant.simulation.traffic;

import dev.currant.client.internal.cache.VersionTracker;
import dev.currant.protocol.SessionToken;
import dev.currant.simulation.client.Connection;
import dev.currant.simulation.node.Node;
import dev.currant.simulation.node.NodeProcess;
import dev.currant.simulation.node.Shard;
import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.runtime.MachineClock;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The client of one region. Without read replicas it uses only its voter, and no session. With them
 * it prefers its read replica for reads, avoids an impaired node at once, and is one session that
 * sends an aged token with its reads, as the Java client does.
 */
final class RegionClient {
  private static final long PROBE_INTERVAL_NANOS = 50 * Durations.MILLISECOND;

  /**
   * A node answers a new connection by quorum until a round trip to a peer has confirmed its clock.
   */
  private static final int WARM_UP_PROBE_COUNT = 12;

  private final Shard shard;
  private final int regionIndex;
  private final boolean hasReadReplicas;
  private final @Nullable Connection[] connections;
  private final int[] probeCounts;
  private final SessionToken emptyToken;
  private final VersionTracker tracker;

  RegionClient(Shard shard, int regionIndex) {
    this.shard = shard;
    this.regionIndex = regionIndex;
    this.hasReadReplicas = shard.getNodes().size() > shard.getVoters().size();
    this.connections = new Connection[shard.getNodes().size()];
    this.emptyToken = new SessionToken("simulation", shard.getVoters().size());
    this.probeCounts = new int[connections.length];
    this.tracker = new VersionTracker(emptyToken, null, 0);
    if (hasReadReplicas) {
      probeNodesPeriodically();
    }
  }

  /** Sends {@code calls} in one segment. */
  void sendCalls(List<TrafficCall> calls) {
    calls.forEach(this::routeCall);
    int nodeIndex = calls.getFirst().nodeIndex;
    Connection connection = openConnection(nodeIndex);
    long delayNanos = shard.getNetwork().drawDelayNanos(regionIndex, nodeIndex);
    calls.forEach(call -> connection.sendRequest(shard.getContext().events(), delayNanos, call));
  }

  private void routeCall(TrafficCall call) {
    if (hasReadReplicas) {
      call.nodeIndex = selectNode(call.isWrite);
      SessionToken token = emptyToken.copyToken();
      if (call.isWrite) {
        tracker.mergeCurrentTokenInto(token);
      } else {
        tracker.mergeAgedTokenInto(token);
      }
      call.sessionClock = token.getHighestForeignClock(call.nodeIndex);
    }
  }

  void recordReply(TrafficCall call) {
    if (hasReadReplicas && call.hasSucceeded()) {
      SessionToken token = emptyToken.copyToken();
      token.mergeClock(call.nodeIndex, call.sessionClock);
      tracker.recordToken(token, emptyToken, call.receivedNanos);
    }
  }

  private void probeNodesPeriodically() {
    for (Node node : shard.getNodes()) {
      if (isHealthy(node.getIndex())) {
        openConnection(node.getIndex())
            .sendClock(MachineClock.EPOCH_NANOS + shard.getContext().getNowNanos());
        probeCounts[node.getIndex()]++;
      } else if (!node.isServing()) {
        probeCounts[node.getIndex()] = 0;
      }
    }
    shard.getContext().events().scheduleAfter(PROBE_INTERVAL_NANOS, this::probeNodesPeriodically);
  }

  private Connection openConnection(int nodeIndex) {
    Connection connection = connections[nodeIndex];
    if (connection == null || connection.isClosed()) {
      connection =
          new Connection(
              Objects.requireNonNull(shard.getNode(nodeIndex).getProcess()).drawRequestHandler());
      connections[nodeIndex] = connection;
    }
    return connection;
  }

  private int selectNode(boolean isWrite) {
    int voterCount = shard.getVoters().size();
    if (!isWrite
        && isHealthy(voterCount + regionIndex)
        && probeCounts[voterCount + regionIndex] >= WARM_UP_PROBE_COUNT) {
      return voterCount + regionIndex;
    }
    return isHealthy(regionIndex) ? regionIndex : (regionIndex + 1) % voterCount;
  }

  private boolean isHealthy(int nodeIndex) {
    NodeProcess process = shard.getNode(nodeIndex).getProcess();
    return process != null
        && shard.getNode(nodeIndex).isServing()
        && !process.isImpaired()
        && !process.getReplica().isResuming();
  }
}
