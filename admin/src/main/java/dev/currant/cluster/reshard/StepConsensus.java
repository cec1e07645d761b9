package dev.currant.cluster.reshard;

import dev.currant.server.config.ReshardStep;
import dev.currant.server.config.Topology;
import java.io.IOException;
import java.util.Objects;

/**
 * Makes concurrent commands agree on each step. This is Paxos whose acceptors only store: a merge
 * of topologies keeps the highest ballot and the highest proposal, and returns them. Used by one
 * thread.
 */
final class StepConsensus {
  /** The voters of shard 0, which is never removed. */
  @FunctionalInterface
  interface Acceptors {
    /** Returns {@code topology} merged with the replies of a majority that has stored it. */
    Topology exchangeTopology(Topology topology) throws IOException;
  }

  private final Acceptors acceptors;
  private final int commandId;
  private long ballot;

  /** {@code commandId} must differ among concurrent commands. */
  StepConsensus(Acceptors acceptors, int commandId) {
    this.acceptors = acceptors;
    this.commandId = commandId;
  }

  /** Shuts out earlier commands. The result has every step that they may have chosen. */
  Topology announceBallot(Topology topology) throws IOException {
    Topology latest = acceptors.exchangeTopology(topology);
    long round = (latest.resharding().ballot() >>> Integer.SIZE) + 1;
    ballot = round << Integer.SIZE | Integer.toUnsignedLong(commandId);
    return requireHighestBallot(acceptors.exchangeTopology(latest.raiseRegisters(ballot, null)));
  }

  /**
   * Returns the topology with the next step applied: an earlier command's proposal if there is one,
   * and otherwise {@code step}.
   */
  Topology chooseStep(Topology topology, ReshardStep step) throws IOException {
    ReshardStep proposal =
        Objects.requireNonNullElse(topology.resharding().proposal(), step).withBallot(ballot);
    // An invalid step must fail before it can be chosen.
    Topology applied = topology.applyStep(proposal);
    return requireHighestBallot(
            acceptors.exchangeTopology(topology.raiseRegisters(ballot, proposal)))
        .mergeChanges(applied);
  }

  Topology requireHighestBallot(Topology topology) {
    if (topology.resharding().ballot() > ballot) {
      throw new IllegalStateException(
          "another 'cluster reshard' has taken over, and finishes the moves in progress");
    }
    return topology;
  }
}
