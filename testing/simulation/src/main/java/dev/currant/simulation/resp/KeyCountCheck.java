package dev.currant.simulation.resp;

import dev.currant.server.config.Topology;
import dev.currant.simulation.check.Violation;
import dev.currant.simulation.scenario.Scenario;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Sends {@code DBSIZE}, and checks the count against the keys of the node's shard. */
record KeyCountCheck(History history) {
  void addCommand(RecordedConnection connection, Command command) {
    long[] versions = history.copyAcknowledgedVersions();
    int firstTopologyIndex = history.cluster.listTopologies().size() - 1;
    connection.addCommand(
        command,
        reply -> {
          if (!reply.isError()) {
            BitSet presentKeys =
                command.precedesStopDetection
                    ? new BitSet()
                    : history.findKeysPresentSince(versions);
            checkCount(command, presentKeys, firstTopologyIndex);
            recordCount(command);
          }
        });
  }

  /** The count must fit one of the slot maps that were in effect during the command. */
  private void checkCount(Command command, BitSet presentKeys, int firstTopologyIndex) {
    List<Topology> topologies = new ArrayList<>(history.cluster.listTopologies());
    Topology latest = topologies.getLast();
    latest.listActiveMoves().forEach(move -> topologies.add(latest.completeMove(move)));
    long count = command.reply.parseNumber();
    for (Topology topology : topologies.subList(firstTopologyIndex, topologies.size())) {
      BitSet slots =
          Topology.SlotRange.buildSlotSet(
              topology.shards().get(command.getConnection().node.getShardIndex()).slots());
      int[] writtenKeys =
          IntStream.range(0, history.keys.size())
              .filter(keyIndex -> slots.get(history.getSlot(keyIndex)))
              .filter(
                  keyIndex ->
                      history.commits.findLowestVersion(keyIndex, commit -> commit.value() != null)
                          > 0)
              .toArray();
      if (count <= writtenKeys.length
          && count >= Arrays.stream(writtenKeys).filter(presentKeys::get).count()) {
        return;
      }
    }
    throw new Violation(
        "KEY_COUNT", "keys %s had values throughout: %s".formatted(presentKeys, command));
  }

  /** While keys are only added, a count obeys the order promises as the version of a key does. */
  private void recordCount(Command command) {
    Scenario scenario = history.cluster.getScenario().replicas;
    if (scenario.deleteProbability == 0 && scenario.moves.isEmpty()) {
      int keyIndex = history.keys.size() + command.getConnection().node.getShardIndex();
      KeyAccess read =
          new KeyAccess(
              command, keyIndex, KeyAccess.Outcome.READ, true, null, KeyAccess.NO_VERSION);
      read.setVersions(command.reply.parseNumber(), command.reply.parseNumber());
      history.addAccess(read);
    }
  }
}
