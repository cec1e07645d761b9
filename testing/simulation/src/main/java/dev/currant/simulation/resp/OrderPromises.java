package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.protocol.Versions;
import dev.currant.simulation.resp.KeyAccess.Outcome;
import dev.currant.simulation.runtime.MachineClock;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.ServerScenario;
import dev.currant.simulation.server.ServerCluster;
import dev.currant.simulation.server.ServerMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The documented promises about the order of one key's reads and writes. */
final class OrderPromises {
  private static final Object WHOLE_CLUSTER = new Object();

  private static final long MAX_CLOCK_LAG_NANOS = 20 * MILLISECOND;

  private OrderPromises() {}

  static List<OrderRule> listRules(ServerCluster cluster) {
    ServerScenario scenario = cluster.getScenario();

    List<OrderRule> rules = new ArrayList<>();
    rules.add(
        createConnectionRule(
            "CONNECTION_ORDER", command -> !command.tagged, KeyAccess::hasSucceeded, _ -> true));
    rules.add(
        createConnectionRule(
            "CONNECTION_WRITE_ORDER",
            command -> !command.tagged,
            _ -> true,
            access -> !access.isRead()));
    // The Java client sends the writes of one key this way, without waiting for their replies.
    rules.add(
        createConnectionRule(
            "LOCAL_WRITE_ORDER",
            command ->
                command.tagged
                    && command.local
                    && !command.bulk
                    && command.isWrite()
                    && !command.name.startsWith("CM"),
            _ -> true,
            _ -> true));
    rules.add(
        new OrderRule(
            "REPEATED_KEY",
            access -> access.command.isWrite() && !access.command.bulk ? access.command : null,
            /* inCommandOrder= */ true,
            _ -> true,
            access -> !access.isRead()));
    rules.add(
        new OrderRule(
            "SESSIONS",
            access -> access.command.session,
            /* inCommandOrder= */ false,
            KeyAccess::hasSucceeded,
            _ -> true));
    rules.add(
        createRealTimeRule(
            "STALE_READ",
            access -> access.outcome == Outcome.ACKNOWLEDGED,
            access ->
                access.isRead() && !access.command.zeroConfidence && !mayMissClockStop(access)));
    rules.add(
        createRealTimeRule(
            "WRITE_ORDER",
            access ->
                access.outcome == Outcome.ACKNOWLEDGED
                    || (access.outcome == Outcome.UNKNOWN && !wasGivenUpByForwarder(access)),
            access -> access.outcome == Outcome.ACKNOWLEDGED));
    rules.add(
        new OrderRule(
            "UNKNOWN_WRITE_ORDER",
            access -> access.command.getConnection().node,
            /* inCommandOrder= */ false,
            access -> access.outcome == Outcome.UNKNOWN,
            access -> access.outcome == Outcome.ACKNOWLEDGED));
    rules.add(
        createRealTimeRule(
            "ABANDONED_WRITE",
            access ->
                access.outcome == Outcome.UNANSWERED
                    && staysInRegion(access)
                    && !access.command.mayOutliveClose,
            access -> access.outcome == Outcome.ACKNOWLEDGED));
    if (scenario.holdsTokenlessReads) {
      rules.add(
          createRealTimeRule(
              "TOKENLESS_ORDER",
              OrderPromises::isTokenlessRead,
              access ->
                  (isTokenlessRead(access) && !mayMissClockStop(access))
                      || access.outcome == Outcome.ACKNOWLEDGED));
    }
    // The promise ends when the network separates the copies of a region.
    if (!scenario.hasFault(
            FaultKind.LINK_CUT, FaultKind.ONE_WAY_CUT, FaultKind.HEAVY_LOSS, FaultKind.SLOW_LINK)
        || scenario
            .streamReplicaFaults()
            .noneMatch(
                fault -> scenario.replicas.getRegion(fault.nodeIndex()) == fault.peerIndex())) {
      rules.add(
          new OrderRule(
              "REGION_ORDER",
              access -> findPlainReadRegion(access, scenario),
              /* inCommandOrder= */ false,
              OrderPromises::isTokenlessRead,
              access -> !mayMissClockStop(access)));
    }
    return rules;
  }

  private static OrderRule createConnectionRule(
      String name,
      Predicate<Command> filter,
      Predicate<KeyAccess> bindsLaterAccesses,
      Predicate<KeyAccess> isBound) {
    return new OrderRule(
        name,
        access -> filter.test(access.command) ? access.command.getConnection() : null,
        /* inCommandOrder= */ true,
        bindsLaterAccesses,
        isBound);
  }

  private static OrderRule createRealTimeRule(
      String name, Predicate<KeyAccess> bindsLaterAccesses, Predicate<KeyAccess> isBound) {
    return new OrderRule(
        name, _ -> WHOLE_CLUSTER, /* inCommandOrder= */ false, bindsLaterAccesses, isBound);
  }

  /** Another node's later write then wins only if its coordinator's clock does not lag. */
  private static boolean wasGivenUpByForwarder(KeyAccess write) {
    long stampNanos = write.minVersion - MachineClock.EPOCH_NANOS;
    return write.command.reply.toString().contains("UNKNOWN shard ")
        && Math.abs(stampNanos - write.command.receivedNanos) < MAX_CLOCK_LAG_NANOS;
  }

  /**
   * Until a node hears a peer, only a quorum or {@code CLOCK} reveals that its clocks have stopped.
   */
  private static boolean mayMissClockStop(KeyAccess read) {
    Command command = read.command;
    return command.precedesStopDetection && !command.quorum && !command.arguments.contains("CLOCK");
  }

  private static boolean staysInRegion(KeyAccess write) {
    ServerMachine node = write.command.getConnection().node;
    return Versions.getCoordinatorIndex(write.minVersion) == node.getNodeIndex()
        && !write.command.getConnection().halfClosed;
  }

  private static boolean isTokenlessRead(KeyAccess access) {
    Command command = access.command;
    return access.isRead() && command.session == null && !command.zeroConfidence;
  }

  /** Without {@code hold_tokenless_reads}, only a voter with a read replica expects takeovers. */
  private static @Nullable Object findPlainReadRegion(KeyAccess access, ServerScenario scenario) {
    Command command = access.command;
    int regionIndex = command.getConnection().node.getRegionIndex();
    boolean hasReadReplica =
        IntStream.range(scenario.replicas.replicaCount, scenario.replicas.getNodeCount())
            .anyMatch(nodeIndex -> scenario.replicas.getRegion(nodeIndex) == regionIndex);
    if (!scenario.holdsTokenlessReads && command.disturbed && !hasReadReplica) {
      return null;
    }
    return access.isRead() && command.isPlainRead() && command.session == null ? regionIndex : null;
  }
}
