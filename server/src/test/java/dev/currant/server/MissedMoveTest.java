package dev.currant.server;

import static dev.currant.server.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.core.move.MoveMessage;
import dev.currant.core.move.SlotAccess;
import dev.currant.core.move.SlotMove;
import dev.currant.core.spi.Entry;
import dev.currant.protocol.ChangeCursor;
import dev.currant.protocol.ChangePosition;
import dev.currant.protocol.ErrorDetails;
import dev.currant.protocol.Slots;
import dev.currant.server.config.ReshardStep;
import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import dev.currant.server.membership.InitAction;
import dev.currant.server.membership.Membership;
import dev.currant.server.replica.ReplicaInstance;
import dev.currant.server.security.SecretFiles;
import dev.currant.storage.InitMarker;
import dev.currant.storage.io.DurableFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes, cursors and scans that have not seen every step of a slot move. */
final class MissedMoveTest {
  private static final List<String> THREE_REGIONS = List.of("a", "b", "c");

  /** In slot 12,182, which shard 1 has at first. */
  private static final String KEY = "foo";

  @TempDir private Path directory;
  @AutoClose private TestCluster cluster;
  private final Map<String, String> settings = new HashMap<>();

  @Test
  void removedShardDoesNotServeFromEmptyDirectories() throws Exception {
    startCluster(List.of("a"));
    Topology initial = cluster.getTopology();
    moveSlots(1, 0, "a0", "a1");
    applyStep(1, List.of(), "a0");
    Topology shrunk = cluster.getTopology();
    cluster.stopNode("a0");
    wipeNode("a1");

    cluster.enableTopologySync();
    cluster.setTopology(initial);
    Node removed = cluster.startNode("a1");
    waitUntil("a1 decides", () -> getText("a1", "PING").matches("PONG|.*confirm the topology"));
    assertThat(getText("a1", "CGET", KEY, "QUORUM")).startsWith("-UNAVAILABLE");
    assertThat(getText("a1", "CSET", KEY, "value")).startsWith("-UNAVAILABLE");
    cluster.setTopology(shrunk);
    cluster.startNode("a0");

    waitUntil("a1 retires", removed.getRefusal()::isDone);
    assertThat(removed.getRefusal().get()).hasMessageContaining("was removed with shard 1");
  }

  /** They cannot know whether others have replaced them. */
  @Test
  void erasedVotersDoNotFormAnEmptyShard() throws Exception {
    cluster = new TestCluster(directory, List.of("a", "b"), 1, settings);
    cluster.enableTopologySync();
    cluster.startAllNodes();
    wipeNode("a0");
    startServingNode("a0");
    wipeNode("a0");
    wipeNode("b0");
    cluster.startNode("a0");
    cluster.startNode("b0");

    assertShardWaitsForInit("a0", "b0");
    cluster.forceShard(0);
    cluster.waitUntilWritable("b0");
  }

  @Test
  void erasedVotersDoNotFormAShardWhoseSlotsHaveReturned() throws Exception {
    String[] nodeIds = {"a0", "b0", "a1", "b1"};
    cluster = new TestCluster(directory, List.of("a", "b"), 2, settings);
    cluster.enableTopologySync();
    cluster.startAllNodes();
    moveSlots(1, 0, nodeIds);
    Topology withoutSlots = cluster.getTopology();
    moveSlots(0, 1, nodeIds);
    wipeNode("a1");
    wipeNode("b1");
    // Only shard 0 still knows that the slots have returned.
    cluster.setTopology(withoutSlots);
    cluster.startNode("a1");
    cluster.startNode("b1");

    assertShardWaitsForInit("a1", "b1");
  }

  @Test
  void emptiedShardWithItsFirstTopologyDoesNotClaimMovedSlots() throws Exception {
    startCluster(List.of("a"));
    Topology initial = cluster.getTopology();
    moveSlots(1, 0, "a0", "a1");
    runRequest("a0", "CSET", KEY, "value");
    wipeNode("a1");
    cluster.setTopology(initial);
    cluster.setTopology(Membership.recoverConfig(cluster.createConfig("a1")).getTopology());
    startErasedShardOne();

    assertThat(runRequest("a1", "CGET", KEY, "QUORUM").getFirst()).isEqualTo("value");
  }

  @Test
  void reinstalledShardZeroLearnsOfARunningShard() throws Exception {
    SecretFiles.createSecretFile(directory.resolve("password"));
    settings.put("client_password_file", directory.resolve("password").toString());
    cluster = new TestCluster(directory, List.of("a"), 2, settings);
    List<Topology.Node> nodes = cluster.getTopology().nodes();
    Topology initial =
        new Topology("test", 1, List.of("a"), Topology.createEvenShards(1), nodes.subList(0, 1));
    cluster.setTopology(
        initial.applyStep(new ReshardStep(1, 0, 2, nodes.subList(1, 2), List.of())));
    Node added = cluster.startNode("a1");
    waitUntil("a1 opens its directory", () -> added.getSupervisor().getInstance() != null);
    cluster.stopNode("a1");
    cluster.enableTopologySync();
    try (ServerSocket listener =
        new ServerSocket(cluster.getPort("a0"), 1, InetAddress.getLoopbackAddress())) {
      cluster.startNode("a1");
      // Fails the exchange that a1 makes at its start.
      listener.accept().close();
    }

    cluster.setTopology(initial);
    cluster.startNode("a0");

    waitUntil("a0 learns of a change", () -> Files.exists(directory.resolve("a0/members.json")));
    assertThat(directory.resolve("a0/members.json")).content().contains("a1");
  }

  @Test
  void wipedNodeJoinsItsServingPeersWithoutShardZero() throws Exception {
    startCluster(THREE_REGIONS);
    List.of("a0", "b0", "c0").forEach(cluster::stopNode);
    wipeNode("a1");
    cluster.enableTopologySync();
    cluster.startNode("a1");

    cluster.waitUntilWritable("a1");
  }

  @Test
  void changesDoNotComeFromTheLogOfAVoterThatMissedTheMove() throws Exception {
    startCluster(THREE_REGIONS);
    String cursor = readChanges("c0", "NOW", new HashMap<>());
    cluster.stopNode("c1");
    Object version = runRequest("a1", "CSET", KEY, "value").getFirst();
    moveSlots(1, 0, "a0", "b0", "c0", "a1", "b1");
    startServingNode("c1");
    // Connects c0 to c1, which it then prefers.
    runRequest("c0", "CGET", KEY);

    for (int pass = 0; pass < 20; pass++) {
      Map<Object, Object> versionsByKey = new HashMap<>();
      readChanges("c0", cursor, versionsByKey);
      assertThat(versionsByKey).containsEntry(KEY, version);
    }
  }

  @Test
  void changesAfterAMoveWithoutFaultsOmitUnchangedKeys() throws Exception {
    startCluster(List.of("a"));
    runRequest("a1", "CSET", "{foo}unchanged", "value");
    String cursor = readChanges("a0", "NOW", new HashMap<>());
    runRequest("a1", "CSET", KEY, "value");
    moveSlots(1, 0, "a0", "a1");

    Map<Object, Object> versionsByKey = new HashMap<>();
    readChanges("a0", cursor, versionsByKey);
    assertThat(versionsByKey).containsOnlyKeys(KEY);
  }

  /**
   * Bug 37. Only the source purges. The cursor has a clock from after the purge, but a log position
   * from before the delete, as if a catch-up had logged that late.
   */
  @Test
  void changesReportThePurgeBoundOfTheFormerOwner() throws Exception {
    startClusterWithOnePurgingNode("a0", "a1");
    ChangeCursor.Range early = readCursor().ranges().getLast();
    runRequest("a1", "CDEL", KEY);
    waitUntil("the removal", () -> !getField("a1", "purged_tombstones").equals("0"));
    Object purgeBound = runRequest("a1", "CGET", KEY).get(1);
    runRequest("a1", "CSET", "{foo}later", "value");
    List<ChangeCursor.Range> ranges = new ArrayList<>(readCursor().ranges());
    ChangePosition position = early.position();
    ranges.set(
        1,
        early.withPosition(
            early.epoch(),
            new ChangePosition(
                ranges.getLast().position().sinceClock(),
                position.logId(),
                position.batchClock(),
                position.batchOffset(),
                position.entryCount(),
                position.endClock())));
    moveSlots(1, 0, "a0", "a1");

    Map<Object, Object> versionsByKey = new HashMap<>();
    readChanges("a0", new ChangeCursor(ranges, 0, List.of()).formatCursor("test"), versionsByKey);
    assertThat(versionsByKey).containsEntry(KEY, purgeBound);
  }

  /** Bug 116. Only the destination purges. */
  @Test
  void lateDeleteBelowThePurgeBoundOfTheDestinationIsNoSilentGap() throws Exception {
    startClusterWithOnePurgingNode("a1", "a0");
    long version = Long.parseLong((String) runRequest("a1", "CSET", KEY, "value").getFirst(), 16);
    ReplicaInstance destination = cluster.getNode("a0").getSupervisor().getInstance();
    waitUntil("a0 has a later clock", () -> destination.getClock() > version);
    runRequest("a0", "CDEL", cluster.findKey("other", 0));
    waitUntil("the removal", () -> !getField("a0", "purged_tombstones").equals("0"));
    String cursor = readChanges("a0", "NOW", new HashMap<>());
    commitLateDeleteAtSource(version);
    String purgedCount = getField("a0", "purged_tombstones");
    moveSlots(1, 0, "a0", "a1");
    applyStep(1, List.of(), "a0");
    waitUntil("the removal", () -> !getField("a0", "purged_tombstones").equals(purgedCount));

    assertThatThrownBy(() -> readChanges("a0", cursor, new HashMap<>()))
        .hasMessageContaining(ErrorDetails.CURSOR_EXPIRED);
  }

  private void startClusterWithOnePurgingNode(String otherId, String purgingId) throws Exception {
    cluster = new TestCluster(directory, List.of("a"), 2, settings);
    startServingNode(otherId);
    settings.put("tombstone_retention_s", "1");
    startServingNode(purgingId);
  }

  private ChangeCursor readCursor() throws Exception {
    return ChangeCursor.parseCursor(readChanges("a0", "NOW", new HashMap<>()), "test", _ -> 0);
  }

  /** Gives a1 a delete that directly follows {@code version}, as a catch-up from a peer does. */
  private void commitLateDeleteAtSource(long version) throws Exception {
    ReplicaInstance source = cluster.getNode("a1").getSupervisor().getInstance();
    Entry tombstone = new Entry(KEY.getBytes(UTF_8), null, version + 8);
    source.repairRows(List.of(tombstone), source.getClock(), 0, () -> {});
    waitUntil("the delete", () -> runRequest("a1", "CGET", KEY).getFirst() == null);
  }

  @Test
  void cursorSurvivesARestartAndAShrinkAfterAPurge() throws Exception {
    settings.put("tombstone_retention_s", "1");
    startCluster(List.of("a"));
    waitUntil("the purge", () -> !getField("a0", "purged_tombstones").equals("0"));
    settings.clear();
    cluster.stopNode("a0");
    wipeNode("a1");
    startServingNode("a0");
    startErasedShardOne();
    String cursor = readChanges("a0", "NOW", new HashMap<>());
    runRequest("a1", "CSET", KEY, "value");
    cluster.stopNode("a1");
    startServingNode("a1");
    moveSlots(1, 0, "a0", "a1");
    applyStep(1, List.of(), "a0");

    Map<Object, Object> versionsByKey = new HashMap<>();
    readChanges("a0", cursor, versionsByKey);
    assertThat(versionsByKey).containsKey(KEY);
  }

  @Test
  void destinationDefersItsPurgeAfterAHandoff() throws Exception {
    startCluster(List.of("a"));
    assertThat(getField("a0", "purge_waiting_for")).isEqualTo("nothing");
    moveSlots(1, 0, "a0", "a1");

    assertThat(getField("a0", "purge_waiting_for")).isEqualTo("move");
    assertThat(getField("a1", "purge_waiting_for")).isEqualTo("nothing");
  }

  @Test
  void onlyVoterReportsAnExpiredCursor() throws Exception {
    assertCursorExpires(List.of("a"));
  }

  @Test
  void votersReportAnExpiredCursorWithoutTheirReadReplica() throws Exception {
    assertCursorExpires(List.of("a", "b"));
  }

  private void assertCursorExpires(List<String> regions) throws Exception {
    settings.put("tombstone_retention_s", "1");
    cluster = new TestCluster(directory, regions, 1, settings);
    cluster.addReadReplica("a0");
    cluster.startAllNodes();
    String cursor = readChanges("a0", "NOW", new HashMap<>());
    String version = (String) runRequest("a0", "CDEL", KEY).getFirst();
    waitUntil("the purge", () -> !runRequest("a0", "CGET", KEY).get(1).equals(version));

    waitUntil(
        "the expiry",
        () -> getText("a0", "CHANGES", cursor).equals("-ERR " + ErrorDetails.CURSOR_EXPIRED));
  }

  @Test
  void nodeWithAnOldSlotMapNeitherOmitsKeysNorReportsReady() throws Exception {
    startCluster(THREE_REGIONS);
    runRequest("a1", "CSET", KEY, "value");
    Topology initial = cluster.getTopology();
    cluster.stopNode("c0");
    moveSlots(1, 0, "a0", "b0", "a1", "b1", "c1");
    cluster.setTopology(initial);
    cluster.startNode("c0");
    waitUntil("c0 has the row", () -> getText("c0", "CGET", KEY, "LOCAL").startsWith("[value"));

    assertThat(scanShard("c0")).containsExactly(KEY);
    assertThat(getText("c0", "DBSIZE")).startsWith("-");
    assertThat(getText("c0", "PING")).isEqualTo("-LOADING fetching the slot map");
  }

  /** Bug 1726. */
  @Test
  void shardScanCoversMovedKeysAtANodeThatIsNotServing() throws Exception {
    startCluster(THREE_REGIONS);
    runRequest("a1", "CSET", KEY, "value");
    Topology initial = cluster.getTopology();
    cluster.stopNode("c0");
    moveSlots(1, 0, "a0", "b0", "a1", "b1", "c1");
    assertThat(scanShard("a0")).containsExactly(KEY);
    cluster.setTopology(initial);

    // Without a replica and topology exchanges, the node stays as it is just after a pause.
    try (Node node = new Node(cluster.createConfig("c0"))) {
      node.startListener();

      assertThat(scanShard("c0")).containsExactly(KEY);
    }
  }

  @Test
  void shardScanCoversFormerSlotsAfterARestart() throws Exception {
    startCluster(List.of("a"));
    runRequest("a1", "CSET", KEY, "value");
    assertThat(scanShard("a0")).isEmpty();
    moveSlots(1, 0, "a0", "a1");
    cluster.stopNode("a1");
    startServingNode("a1");

    assertThat(scanShard("a1")).containsExactly(KEY);
  }

  @Test
  void forcedReplacementOpensTheSlotsOfAMissedMove() throws Exception {
    startCluster(THREE_REGIONS);
    cluster.stopNode("a0");
    moveSlots(1, 0, "b0", "c0", "a1", "b1", "c1");
    replacePeersOfA0();

    waitUntil("a0 writes", () -> getText("a0", "CSET", KEY, "value", "LOCAL").startsWith("["));
    moveSlots(0, 1, "a0", "b0.v2", "c0.v2", "a1", "b1", "c1");
    assertThat(runRequest("a1", "CGET", KEY, "QUORUM").getFirst()).isEqualTo("value");
  }

  @Test
  void forcedRecoveryGivesUpMovedRowsThatNoVoterHas() throws Exception {
    cluster = new TestCluster(directory, THREE_REGIONS, 2, settings);
    String readReplicaId = cluster.addReadReplica("b0");
    cluster.startAllNodes();
    startServingNode(readReplicaId);
    runRequest("a1", "CSET", KEY, "lost");
    cluster.stopNode("a0");
    moveSlots(1, 0, "b0", "c0", "a1", "b1", "c1", readReplicaId);
    assertThat(readLocalValue(readReplicaId)).isEqualTo("lost");
    cluster.stopNode(readReplicaId);
    cluster.stopNode("c0");
    deliverOnlyControlRowsToA0();
    cluster.stopNode("b0");
    cluster.replaceNode("b0", "b0.v2");
    cluster.replaceNode("c0", "c0.v2");
    List<String> nodeIds = List.of("a0", "b0.v2", "c0.v2", readReplicaId);
    for (String nodeId : nodeIds) {
      cluster.startNode(nodeId);
    }
    waitUntil("b0.v2 waits", () -> getText("b0.v2", "PING").contains("slots that moved"));

    forceRecovery("b0.v2");

    for (String nodeId : nodeIds) {
      assertThat(readLocalValue(nodeId)).as(nodeId).isNull();
    }
  }

  @Test
  void secondForcedReplacementKeepsTheRowsWrittenAfterALostMove() throws Exception {
    startCluster(THREE_REGIONS);
    cluster.stopNode("a0");
    moveSlots(1, 0, "b0", "c0", "a1", "b1", "c1");
    replacePeersOfA0();
    runRequest("a0", "CSET", KEY, "value", "LOCAL");
    cluster.stopNode("a0");
    moveSlots(0, 1, "b0.v2", "c0.v2", "a1", "b1", "c1");
    moveSlots(1, 0, "b0.v2", "c0.v2", "a1", "b1", "c1");
    wipeNode("b0.v2");
    wipeNode("c0.v2");
    List<String> nodeIds = List.of("a0", "b0.v2", "c0.v2");
    for (String nodeId : nodeIds) {
      cluster.startNode(nodeId);
    }

    for (String nodeId : nodeIds) {
      assertThat(readLocalValue(nodeId)).as(nodeId).isEqualTo("value");
    }
  }

  @Test
  void wipedNodeOfTwoRegionsNeedsOneVoterOfShardZero() throws Exception {
    startCluster(List.of("a", "b"));
    cluster.stopNode("a0");
    wipeNode("a1");
    cluster.enableTopologySync();
    cluster.startNode("a1");

    cluster.waitUntilWritable("a1");
  }

  @Test
  void forcedReplacementReleasesTheSlotsOfAMissedMove() throws Exception {
    startCluster(THREE_REGIONS);
    moveSlots(1, 0, "a0", "b0", "c0", "a1", "b1", "c1");
    runRequest("a0", "CSET", KEY, "old");
    cluster.stopNode("a0");
    moveSlots(0, 1, "b0", "c0", "a1", "b1", "c1");
    runRequest("a1", "CSET", KEY, "new");
    replacePeersOfA0();

    assertThat(runRequest("a0", "CGET", KEY, "QUORUM").getFirst()).isEqualTo("new");
  }

  @Test
  void forcedReplacementKeepsTheRowsOfSlotsThatLeftAndReturned() throws Exception {
    startCluster(THREE_REGIONS);
    moveSlots(1, 0, "a0", "b0", "c0", "a1", "b1", "c1");
    runRequest("a0", "CSET", KEY, "value");
    cluster.stopNode("a0");
    moveSlots(0, 1, "b0", "c0", "a1", "b1", "c1");
    moveSlots(1, 0, "b0", "c0", "a1", "b1", "c1");
    replacePeersOfA0();

    for (String nodeId : List.of("a0", "b0.v2", "c0.v2")) {
      assertThat(runRequest(nodeId, "CGET", KEY, "LOCAL").getFirst()).isEqualTo("value");
    }
  }

  @Test
  void forcedReplacementKeepsTheRowsOfASurvivorThatSawNoMove() throws Exception {
    startCluster(THREE_REGIONS);
    runRequest("a1", "CSET", KEY, "value");
    cluster.stopNode("a1");
    moveSlots(1, 0, "a0", "b0", "c0", "b1", "c1");
    moveSlots(0, 1, "a0", "b0", "c0", "b1", "c1");
    replacePeers(1);
    for (String nodeId : List.of("a1", "b1.v2", "c1.v2")) {
      assertThat(readLocalValue(nodeId)).as(nodeId).isEqualTo("value");
    }
  }

  @Test
  void sourceThatLostItsHandoffDoesNotServeTheSlots() throws Exception {
    startCluster(THREE_REGIONS);
    cluster.stopNode("a1");
    Topology duringMove = moveSlots(1, 0, "a0", "b0", "c0", "b1", "c1");
    cluster.setTopology(duringMove);
    replacePeers(1);

    assertThat(getText("a1", "CGET", KEY, "QUORUM", "LOCAL")).startsWith("-UNAVAILABLE");
    assertThat(getText("a1", "CSET", KEY, "value", "LOCAL")).startsWith("-UNAVAILABLE");

    MoveMessage readableStatus =
        new MoveMessage.DestinationStatus(
            1,
            0,
            2,
            /* following= */ false,
            1,
            /* lossSequence= */ 0,
            /* hasFinalRows= */ true,
            /* readable= */ true,
            /* open= */ false,
            /* expiryFloor= */ 0);
    cluster
        .getNode("a1")
        .getSupervisor()
        .getInstance()
        .receiveMoveMessage(readableStatus.encodeMessage());
    waitUntil("the release", () -> getField("a1", "move_phase").equals("released"));
  }

  /** Bug 581. Voter b of the source misses the move, a loses its files, and c stays down. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void forcedRecoveryLearnsOfAMissedMoveBeforeTheSourceServes(int source) throws Exception {
    int destination = 1 - source;
    String forcedId = "a" + source;
    List<String> destinationIds =
        THREE_REGIONS.stream().map(region -> region + destination).toList();
    startCluster(THREE_REGIONS);
    if (source == 0) {
      moveSlots(1, 0, "a0", "b0", "c0", "a1", "b1", "c1");
    }
    Topology initial = cluster.getTopology();
    cluster.stopNode("b" + source);
    moveSlots(source, destination, "a0", "a1", "b" + destination, "c0", "c1");
    Topology current = cluster.getTopology();
    destinationIds.forEach(cluster::stopNode);
    cluster.stopNode("c" + source);
    wipeNode(forcedId);
    new InitMarker(directory.resolve(forcedId)).writeMarker();
    cluster.setTopology(initial);
    cluster.startNode("b" + source);
    cluster.enableTopologySync();
    cluster.startNode(forcedId);
    waitUntil("one peer is missing", () -> getText(forcedId, "PING").contains("1 of 2 peers"));

    assertThat(getText(forcedId, "FORCERECOVERY"))
        .startsWith("-UNAVAILABLE")
        .contains("shards [" + destination + "]");

    cluster.setTopology(current);
    cluster.startNode(destinationIds.get(0));
    cluster.startNode(destinationIds.get(1));
    forceRecovery(forcedId);
    for (String nodeId : List.of(forcedId, "b" + source)) {
      waitUntil(nodeId + " serves", () -> getField(nodeId, "replica_state").equals("serving"));
      SlotAccess access = cluster.getNode(nodeId).getSupervisor().getInstance().getSlotAccess();
      assertThat(access.canWrite(Slots.SLOT_COUNT - 1)).as(nodeId).isFalse();
    }
  }

  /** An expected failure: see journal/narrowed-promises.md. No slot has ever moved. */
  @Test
  void knownIssueForcedRecoveryNeedsAnotherShard() throws Exception {
    startCluster(THREE_REGIONS);
    List.of("a1", "b1", "c1", "c0").forEach(cluster::stopNode);
    wipeNode("a0");
    cluster.enableTopologySync();
    cluster.startNode("a0");
    waitUntil("one peer is missing", () -> getText("a0", "PING").contains("1 of 2 peers"));

    assertThat(getText("a0", "FORCERECOVERY")).startsWith("-UNAVAILABLE").contains("shards [1]");
  }

  @Test
  void forcedRecoveryCanIgnoreTheMovesOfAnUnreachableShard() throws Exception {
    startCluster(THREE_REGIONS);
    List.of("a1", "b1", "c1", "c0").forEach(cluster::stopNode);
    wipeNode("a0");
    cluster.enableTopologySync();
    cluster.startNode("a0");
    waitUntil("one peer is missing", () -> getText("a0", "PING").contains("1 of 2 peers"));

    assertThat(getText("a0", "FORCERECOVERY", "ALL")).startsWith("-ERR");
    assertThat(getText("a0", "FORCERECOVERY", "IGNOREMOVES")).isEqualTo("OK");

    cluster.waitUntilWritable("a0");
  }

  @Test
  void forcedRecoveryEndsAMoveWhoseDestinationLostTheReleasedRows() throws Exception {
    startCluster(THREE_REGIONS);
    cluster.stopNode("a0");
    Topology duringMove = moveSlots(1, 0, "b0", "c0", "a1", "b1", "c1");
    cluster.setTopology(duringMove);
    List<String> sourceIds = List.of("a1", "b1", "c1");
    sourceIds.forEach(cluster::stopNode);
    replacePeersOfA0();
    for (String nodeId : sourceIds) {
      cluster.startNode(nodeId);
    }

    waitUntil("a0 lacks the rows", () -> "8192".equals(getField("a0", "move_incomplete_slots")));
    forceRecovery("a0");
    runRequest("a0", "CSET", KEY, "value", "LOCAL");
    for (String nodeId : List.of("a0", "b0.v2", "c0.v2")) {
      assertThat(readLocalValue(nodeId)).as(nodeId).isEqualTo("value");
    }
  }

  @Test
  void lossBeforeAMoveDoesNotFenceARestartedSourceVoter() throws Exception {
    startCluster(THREE_REGIONS);
    cluster.stopNode("a1");
    replacePeers(1);
    cluster.waitUntilWritable("b1.v2");
    cluster.waitUntilWritable("c1.v2");
    runRequest("a1", "CSET", KEY, "value");
    List.of("a0", "b0", "c0").forEach(cluster::stopNode);
    BitSet slots = Topology.SlotRange.buildSlotSet(cluster.getTopology().shards().get(1).slots());
    applyStep(2, List.of(new SlotMove(1, 1, 0, slots)), "a1", "b1.v2", "c1.v2");
    waitUntil(
        "the move begins",
        () ->
            cluster.getNode("c1.v2").getSupervisor().getInstance().getSlotAccess().getMoveEpoch()
                == 1);
    runRequest("c1.v2", "CSET", KEY, "value", "LOCAL");
    cluster.stopNode("c1.v2");
    startServingNode("c1.v2");

    assertThat(getText("c1.v2", "CGET", KEY, "LOCAL")).doesNotContain("has no copy");
    assertThat(readLocalValue("c1.v2")).isEqualTo("value");
  }

  @Test
  void destinationVotersAgreeAfterTheirSourceLostAWrite() throws Exception {
    settings.put("repair_rows_per_second", "0");
    startCluster(THREE_REGIONS);
    cluster.stopNode("a1");
    cluster.stopNode("c0");
    runRequest("b1", "CSET", KEY, "lost");
    BitSet slots = Topology.SlotRange.buildSlotSet(cluster.getTopology().shards().get(1).slots());
    applyStep(2, List.of(new SlotMove(1, 1, 0, slots)), "a0", "b1", "c1");
    waitUntil("a0 has copied", () -> "8192".equals(getField("a0", "move_copied_slots")));
    replacePeers(1);
    waitUntil(
        "the move ends",
        () -> {
          exchangeTopology("a0", "b0");
          return cluster.getTopology().listActiveMoves().isEmpty();
        });
    assertThat(readLocalValue("a0")).isEqualTo(readLocalValue("b0"));
  }

  @Test
  void slotsMoveBetweenShardsWithDifferentWriteQuorums() throws Exception {
    cluster = new TestCluster(directory, THREE_REGIONS, 2, settings);
    for (Topology.Node node : cluster.getTopology().nodes()) {
      settings.put("write_quorum", Integer.toString(2 + node.shard()));
      cluster.startNode(node.id());
    }
    runRequest("a1", "CSET", KEY, "value");
    cluster.waitUntilWritable("a0");
    cluster.waitUntilWritable("b0");
    cluster.stopNode("c0");
    moveSlots(1, 0, "a0", "b0", "a1", "b1", "c1");

    assertThat(runRequest("a0", "CGET", KEY, "LOCAL").getFirst()).isEqualTo("value");
  }

  private void startCluster(List<String> regions) throws Exception {
    cluster = new TestCluster(directory, regions, 2, settings);
    cluster.startAllNodes();
  }

  private void startServingNode(String nodeId) throws Exception {
    cluster.startNode(nodeId);
    waitUntil(nodeId + " serves", () -> getText(nodeId, "PING").equals("PONG"));
  }

  private void wipeNode(String nodeId) throws IOException {
    cluster.stopNode(nodeId);
    DurableFiles.deleteDirectory(directory.resolve(nodeId));
  }

  /** Runs a0 until the stream of b0 has brought the opening of the slots. No fetch connects. */
  private void deliverOnlyControlRowsToA0() throws Exception {
    Topology topology = cluster.getTopology();
    Topology.Node donor = topology.getNode("b0");
    try (DatagramOnlyRelay relay = new DatagramOnlyRelay(donor.getPeerAddress("b").port())) {
      cluster.setTopology(
          topology.putNode(
              new Topology.Node("b0", "b", 0, donor.addresses(), Map.of("b", relay.getAddress()))));
      cluster.startNode("a0");
      waitUntil("a0 knows of the move", () -> "1".equals(getField("a0", "move_epoch")));
      long flushCount = Long.parseLong(getField("a0", "log_flushes"));
      waitUntil(
          "a0 has logged the opening",
          () -> Long.parseLong(getField("a0", "log_flushes")) > flushCount + 1);
      cluster.stopNode("a0");
    }
    cluster.setTopology(topology);
  }

  private void assertShardWaitsForInit(String firstVoterId, String otherVoterId) throws Exception {
    for (String nodeId : List.of(firstVoterId, otherVoterId)) {
      waitUntil(
          nodeId + " decides",
          () -> getText(nodeId, "PING").matches("PONG|.*no voter has the shard's data.*"));
      assertThat(getText(nodeId, "CSET", KEY, "value")).startsWith("-UNAVAILABLE");
      assertThat(getText(nodeId, "FORCERECOVERY")).startsWith("-UNAVAILABLE");
      assertThat(getField(nodeId, "generation")).isEqualTo("none");
    }
    assertThat(cluster.sendInitAction(firstVoterId, InitAction.CREATE))
        .startsWith("-ERR CREATE needs");
  }

  private void startErasedShardOne() throws Exception {
    cluster.startNode("a1");
    cluster.forceShard(1);
    waitUntil("a1 serves", () -> getText("a1", "PING").equals("PONG"));
  }

  private Object readLocalValue(String nodeId) throws Exception {
    Object[] reply = new Object[1];
    try (TestClient client = cluster.connectTo(nodeId)) {
      waitUntil(
          nodeId + " reads its own copy",
          () -> {
            reply[0] = client.getList("TAG", "1", "CGET", KEY, "QUORUM", "LOCAL").getLast();
            return reply[0] instanceof List;
          });
    }
    return TestClient.castList(reply[0]).getFirst();
  }

  /** The command is refused until the node has heard a quorum. */
  private void forceRecovery(String nodeId) throws Exception {
    waitUntil(
        nodeId + " reaches a quorum",
        () -> {
          String reply = getText(nodeId, "FORCERECOVERY");
          assertThat(reply).matches("OK|-UNAVAILABLE FORCERECOVERY needs .*");
          return reply.equals("OK");
        });
  }

  private void replacePeersOfA0() throws Exception {
    replacePeers(0);
  }

  private void replacePeers(int shardIndex) throws Exception {
    for (String nodeId : List.of("b" + shardIndex, "c" + shardIndex)) {
      if (cluster.getNode(nodeId) != null) {
        cluster.stopNode(nodeId);
      }
      cluster.replaceNode(nodeId, nodeId + ".v2");
    }
    cluster.startNode("b" + shardIndex + ".v2");
    cluster.startNode("c" + shardIndex + ".v2");
    startServingNode("a" + shardIndex);
  }

  /**
   * Moves the upper half of the slots, and tells {@code nodeIds} of its start and end. Returns the
   * topology of the start.
   */
  private Topology moveSlots(int source, int destination, String... nodeIds) throws Exception {
    BitSet slots = Topology.SlotRange.buildSlotSet(Topology.createEvenShards(2).get(1).slots());
    SlotMove move = new SlotMove(getNextStep(), source, destination, slots);
    applyStep(2, List.of(move), nodeIds);
    Topology duringMove = cluster.getTopology();
    waitUntil(
        "the move ends",
        () -> {
          exchangeTopology(nodeIds);
          return cluster.getTopology().listActiveMoves().isEmpty();
        });
    exchangeTopology(nodeIds);
    return duringMove;
  }

  private int getNextStep() {
    return cluster.getTopology().resharding().appliedStep() + 1;
  }

  private void applyStep(int shardCount, List<SlotMove> moves, String... nodeIds)
      throws IOException {
    cluster.setTopology(
        cluster
            .getTopology()
            .applyStep(new ReshardStep(getNextStep(), 0, shardCount, List.of(), moves)));
    exchangeTopology(nodeIds);
  }

  private void exchangeTopology(String... nodeIds) throws IOException {
    for (String nodeId : nodeIds) {
      String reply =
          getText(nodeId, "MERGETOPOLOGY", TopologyFile.formatTopology(cluster.getTopology()));
      cluster.setTopology(TopologyFile.parseTopology(reply, nodeId));
    }
  }

  /** Adds the rows of one pass to {@code versionsByKey}, and returns the next cursor. */
  private String readChanges(String nodeId, String cursor, Map<Object, Object> versionsByKey)
      throws Exception {
    List<Object> page = runRequest(nodeId, "CHANGES", cursor);
    TestClient.castList(page.get(2)).stream()
        .map(TestClient::castList)
        .forEach(row -> versionsByKey.put(row.get(0), row.get(2)));
    String nextCursor = (String) page.getFirst();
    return page.get(1).equals(1L) ? nextCursor : readChanges(nodeId, nextCursor, versionsByKey);
  }

  private List<Object> scanShard(String nodeId) throws Exception {
    try (TestClient client = cluster.connectTo(nodeId)) {
      client.runCommand("CLIENT", "SETNAME", "scanner@shard");
      List<Object> keys = new ArrayList<>();
      String cursor = "0";
      do {
        List<Object> page = runRequest(client, List.of("SCAN", cursor));
        cursor = (String) page.getFirst();
        keys.addAll(TestClient.castList(page.get(1)));
      } while (!cursor.equals("0"));
      return keys;
    }
  }

  private List<Object> runRequest(String nodeId, String... arguments) throws Exception {
    try (TestClient client = cluster.connectTo(nodeId)) {
      List<String> command = new ArrayList<>(List.of(arguments));
      command.addAll(List.of("DEADLINE", "20000"));
      return runRequest(client, command);
    }
  }

  /** Repeats the request while it gets {@code UNAVAILABLE}, which means that nothing was done. */
  private static List<Object> runRequest(TestClient client, List<String> command) throws Exception {
    Object[] reply = new Object[1];
    waitUntil(
        command + " is accepted",
        () -> {
          reply[0] = client.runCommand(command.toArray(String[]::new));
          return !reply[0].toString().startsWith("-UNAVAILABLE");
        });
    return TestClient.castList(reply[0]);
  }

  private String getText(String nodeId, String... arguments) throws IOException {
    try (TestClient client = cluster.connectTo(nodeId)) {
      return String.valueOf(client.runCommand(arguments));
    }
  }

  private String getField(String nodeId, String name) throws IOException {
    try (TestClient client = cluster.connectTo(nodeId)) {
      return client.getInfo().get(name);
    }
  }
}
