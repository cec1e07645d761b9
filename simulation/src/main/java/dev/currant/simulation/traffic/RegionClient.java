package dev.currant.simulation.traffic;

import dev.currant.client.cache.VersionTracker;
import dev.currant.protocol.SessionToken;
import dev.currant.simulation.client.Connection;
import dev.currant.simulation.node.NodeProcess;
import dev.currant.simulation.node.Shard;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The client of one region. Without read replicas it uses only its voter, and no session. With them
 * it prefers its read replica for reads, avoids an impaired node at once, and is one session that
 * sends an aged token with its reads, as the Java client does.
 */
final class RegionClient {
  private final Shard shard;
  private final int regionIndex;
  private final boolean hasReadReplicas;
  private final @Nullable Connection[] connections;
  private final SessionToken emptyToken;
  private final VersionTracker tracker;

  RegionClient(Shard shard, int regionIndex) {
    this.shard = shard;
    this.regionIndex = regionIndex;
    this.hasReadReplicas = shard.getNodes().size() > shard.getVoters().size();
    this.connections = new Connection[shard.getNodes().size()];
    this.emptyToken = new SessionToken("simulation", shard.getVoters().size());
    this.tracker = new VersionTracker(emptyToken, null, 0);
  }

  void sendCall(TrafficCall call) {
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
    Connection connection = connections[call.nodeIndex];
    if (connection == null || connection.isClosed()) {
      connection =
          new Connection(
              Objects.requireNonNull(shard.getNode(call.nodeIndex).getProcess())
                  .drawRequestHandler());
      connections[call.nodeIndex] = connection;
    }
    connection.sendRequest(
        shard.getContext().events(),
        shard.getNetwork().drawDelayNanos(regionIndex, call.nodeIndex),
        call);
  }

  void recordReply(TrafficCall call) {
    if (hasReadReplicas && call.hasSucceeded()) {
      SessionToken token = emptyToken.copyToken();
      token.mergeClock(call.nodeIndex, call.sessionClock);
      tracker.recordToken(token, call.nodeIndex, emptyToken, call.receivedNanos);
    }
  }

  private int selectNode(boolean isWrite) {
    int voterCount = shard.getVoters().size();
    if (!isWrite && isHealthy(voterCount + regionIndex)) {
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
