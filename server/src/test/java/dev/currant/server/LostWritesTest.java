package dev.currant.server;

import static dev.currant.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.move.SlotAccess;
import dev.currant.core.move.SlotMove;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.protocol.ChangeCursor;
import dev.currant.protocol.ErrorDetails;
import dev.currant.server.config.ReshardStep;
import dev.currant.server.config.Topology;
import dev.currant.server.replica.ReplicaInstance;
import dev.currant.storage.io.DurableFiles;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a recovery that gave up a write, no member may still answer with it. */
class LostWritesTest {

  @TempDir Path directory;
  @AutoClose private TestCluster cluster;
  private String readReplicaId;

  @BeforeEach
  void startCluster() throws Exception {
    cluster =
        new TestCluster(
            directory,
            List.of("a", "b", "c"),
            1,
            Map.of("repair_rows_per_second", "0", "drain_delay_ms", "0"));
    readReplicaId = cluster.addReadReplica("a0");
    cluster.startAllNodes();
    cluster.startNode(readReplicaId);
    writeValue("b0", "old");
  }

  @Test
  void forcedRecoveryRebuildsTheReadReplicaAndTheReturningVoter() throws Exception {
    loseBothCopiesOfAWrite();
    forceRecovery("a0");
    cluster.startNode("c0");

    for (String nodeId : List.of("b0", readReplicaId, "c0")) {
      assertThat(readLocalValue(nodeId)).as(nodeId).isEqualTo("old");
    }
    assertThat(directory.resolve("c0/rows-1.damaged")).isNotEmptyDirectory();
  }

  @Test
  void generationChangesAtAForcedRecoveryButNotAtARestart() throws Exception {
    String initial = readGeneration("a0");
    cluster.stopNode("a0");
    cluster.startNode("a0");
    assertThat(readGeneration("a0")).isEqualTo(initial);

    loseBothCopiesOfAWrite();
    forceRecovery("a0");

    assertThat(readGeneration("a0"))
        .isNotEqualTo(initial)
        .isEqualTo(readGeneration("b0"))
        .isEqualTo(readGeneration(readReplicaId));
  }

  @Test
  void changesCursorExpiresAtAForcedRecovery() throws Exception {
    String earlierCursor = (String) TestClient.castList(readChanges("NOW")).getFirst();
    loseBothCopiesOfAWrite();
    forceRecovery("a0");
    writeValue("a0", "later");

    assertThat(readChanges(earlierCursor)).asString().contains("the cursor has expired");
    String laterCursor = (String) TestClient.castList(readChanges("NOW")).getFirst();
    assertThat(readChanges(laterCursor)).isInstanceOf(List.class);
  }

  /** An expected failure: see journal/narrowed-promises.md. Voter b0 has every write. */
  @Test
  void knownIssueChangesCursorExpiresAtARecoveryThatLosesNoWrite() throws Exception {
    String cursor = (String) TestClient.castList(readChanges("NOW")).getFirst();
    List.of("a0", "c0").forEach(cluster::stopNode);
    DurableFiles.deleteDirectory(directory.resolve("a0"));
    cluster.startNode("a0");
    forceRecovery("a0");
    writeValue("a0", "later");

    assertThat(readChanges(cursor)).asString().contains("the cursor has expired");
    assertThat(sendBackfill("CSET a dump")).as("bug 2372").contains("IGNORELOSSES");
  }

  /** Bug 724. The erased shard's clock was ahead of the wall clocks by {@code leadSeconds}. */
  @ParameterizedTest
  @CsvSource({"0, false", "3600, false", "3600, true"})
  void changesCursorExpiresAtAnErasure(int leadSeconds, boolean movesSlots) throws Exception {
    String cursor = eraseShardAfterACursor(leadSeconds);
    if (movesSlots) {
      moveAllSlotsToShardZero();
    }

    waitUntil("the expiry", () -> readChanges(cursor).toString().contains("cursor has expired"));
  }

  /** An expected failure of bug 724: the cursor should expire after two moves too. */
  @Test
  void knownIssueLeadingCursorOutlivesAnErasureAndTwoMoves() throws Exception {
    String cursor = eraseShardAfterACursor(/* leadSeconds= */ 3600);
    BitSet slots = moveAllSlotsToShardZero();
    moveSlots(new SlotMove(2, 0, 1, slots));
    ReplicaInstance instance = cluster.getNode("b1").getSupervisor().getInstance();
    instance.repairRows(List.of(), instance.getClock() + TimeUnit.HOURS.toNanos(2), 0, () -> {});

    assertThat(readChanges(cursor)).isInstanceOf(List.class);
  }

  /** Returns a cursor whose next range is that of the erased shard. */
  private String eraseShardAfterACursor(int leadSeconds) throws Exception {
    cluster.close();
    Path root = directory.resolve("erased");
    cluster = new TestCluster(root, List.of("b"), 2, Map.of()).startAllNodes();
    ReplicaInstance instance = cluster.getNode("b1").getSupervisor().getInstance();
    long leadingClock = instance.getClock() + TimeUnit.SECONDS.toNanos(leadSeconds);
    instance.repairRows(List.of(), leadingClock, 0, () -> {});
    String[] cursor = {"NOW"};
    waitUntil(
        "the cursor has the leading clock",
        () -> {
          cluster.waitUntilWritable("b1");
          cursor[0] = (String) TestClient.castList(readChanges(cursor[0])).getFirst();
          ChangeCursor parsed = ChangeCursor.parseCursor(cursor[0], "test", _ -> 0);
          return parsed.rangeIndex() == 1
              && parsed.getCurrentRange().position().sinceClock() >= leadingClock;
        });
    cluster.stopNode("b1");
    DurableFiles.deleteDirectory(root.resolve("b1"));
    DurableFiles.deleteDirectory(root.resolve("markers"));
    cluster.startNode("b1");
    cluster.forceShard(1);
    cluster.waitUntilWritable("b1");
    return cursor[0];
  }

  /** Bug 2046. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slotsKeepTheLossOfTheirFormerOwner(boolean erasesSource) throws Exception {
    cluster.close();
    Path root = directory.resolve("erased");
    cluster = new TestCluster(root, List.of("b"), 2, Map.of()).startAllNodes();
    List<String> expectedLosses = List.of();
    assertThat(readLosses("8192")).as("forwarded").containsExactly("16384", expectedLosses);
    if (erasesSource) {
      cluster.stopNode("b1");
      DurableFiles.deleteDirectory(root.resolve("b1"));
      cluster.startNode("b1");
      cluster.forceShard(1);
      cluster.waitUntilWritable("b1");
      expectedLosses = List.of("1:" + readGeneration("b1"));
    }

    moveAllSlotsToShardZero();
    List.of("b0", "b1").forEach(cluster::stopNode);
    cluster.startNode("b0");

    assertThat(readLosses("8192")).containsExactly("16384", expectedLosses);
    assertThat(readLosses("0")).containsExactly("8192", List.of());
  }

  /** Bug 2040. The key "a" is in shard 1 at first, and "b" is in shard 0. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyASlotWithALossRefusesBackfills(boolean movesSlots) throws Exception {
    eraseSecondShard(FeatureLevel.NEWEST);
    if (movesSlots) {
      moveAllSlotsToShardZero();
    }

    assertThat(sendBackfill("CSET a dump")).isEqualTo("-ERR " + ErrorDetails.BACKFILL_AFTER_LOSS);
    assertThat(sendBackfill("TAG 1 CMSET 1 a dump BULK")).contains("IGNORELOSSES");
    assertThat(sendBackfill("CSET a dump IGNORELOSSES")).startsWith("[");
    assertThat(sendBackfill("CSET b dump")).startsWith("[");
  }

  /** An expected failure of bug 2040: the backfill should be refused. */
  @Test
  void knownIssueBackfillAfterAnErasureIsAcceptedBeforeFinalization() throws Exception {
    eraseSecondShard(FeatureLevel.RELEASE_0_3);

    assertThat(sendBackfill("CSET a dump")).startsWith("[");
  }

  private void eraseSecondShard(int featureLevel) throws Exception {
    cluster.close();
    Path root = directory.resolve("erased");
    cluster = new TestCluster(root, List.of("b"), 2, Map.of());
    cluster.setSupportedLevel(featureLevel);
    cluster.startAllNodes();
    cluster.stopNode("b1");
    DurableFiles.deleteDirectory(root.resolve("b1"));
    cluster.startNode("b1");
    cluster.forceShard(1);
    cluster.waitUntilWritable("b1");
    // Without topology exchanges, the erased node does not learn the feature level.
    FeatureLevel level = cluster.getNode("b1").getSupervisor().getFeatureLevel();
    waitUntil("b1 has the level", () -> level.acceptLevel(featureLevel));
  }

  /**
   * Repeats {@code command} while it gets {@code UNAVAILABLE}, which means that nothing was done.
   */
  private String sendBackfill(String command) throws Exception {
    String[] reply = {""};
    try (TestClient client = cluster.connectTo("b0")) {
      waitUntil(
          "b0 answers " + command,
          () -> {
            reply[0] =
                String.valueOf(
                    client.runCommand((command + " BACKFILL DEADLINE 20000").split(" ")));
            return !reply[0].contains("-UNAVAILABLE");
          });
    }
    return reply[0];
  }

  /** Returns the end of the slot range, and its losses. */
  private List<Object> readLosses(String slot) throws Exception {
    Object[] reply = new Object[1];
    try (TestClient client = cluster.connectTo("b0")) {
      waitUntil(
          "b0 answers GENERATION LOSSES",
          () -> {
            reply[0] = client.runCommand("GENERATION", "LOSSES", slot);
            return reply[0] instanceof List;
          });
    }
    return List.copyOf(TestClient.castList(reply[0]).subList(0, 2));
  }

  private BitSet moveAllSlotsToShardZero() throws Exception {
    BitSet slots = Topology.SlotRange.buildSlotSet(cluster.getTopology().shards().get(1).slots());
    moveSlots(new SlotMove(1, 1, 0, slots));
    return slots;
  }

  private void moveSlots(SlotMove move) throws Exception {
    Topology topology = cluster.getTopology();
    for (SlotMove previousMove : topology.listActiveMoves()) {
      topology = topology.completeMove(previousMove);
    }
    cluster.setTopology(
        topology.applyStep(new ReshardStep(move.epoch(), 0, 2, List.of(), List.of(move))));
    cluster.sendTopology("b0");
    cluster.sendTopology("b1");
    SlotAccess access =
        cluster
            .getNode("b" + move.destinationShard())
            .getSupervisor()
            .getInstance()
            .getSlotAccess();
    waitUntil("the move ends", () -> move.equals(access.findCompletedMove()));
  }

  /** Returns the first reply but {@code UNAVAILABLE}, which b0 gives until it serves again. */
  private Object readChanges(String cursor) throws Exception {
    Object[] reply = new Object[1];
    try (TestClient client = cluster.connectTo("b0")) {
      waitUntil(
          "b0 answers CHANGES",
          () -> {
            reply[0] = client.runCommand("CHANGES", cursor, "DEADLINE", "20000");
            return !reply[0].toString().startsWith("-UNAVAILABLE");
          });
    }
    return reply[0];
  }

  @Test
  void lossOfTwoDisksRebuildsTheReadReplica() throws Exception {
    loseBothCopiesOfAWrite();
    DurableFiles.deleteDirectory(directory.resolve("c0"));
    cluster.startNode("c0");

    assertThat(readLocalValue("b0")).isEqualTo("old");
    assertThat(readLocalValue(readReplicaId)).isEqualTo("old");
    assertThat(DurableFiles.listFiles(directory.resolve(readReplicaId), ".damaged")).isEmpty();
  }

  @Test
  void readReplicaThatHasLostOnlyItsLogIsRebuilt() throws Exception {
    loseBothCopiesOfAWrite();
    cluster.stopNode(readReplicaId);
    DurableFiles.deleteDirectory(directory.resolve(readReplicaId + "/log"));
    forceRecovery("a0");

    cluster.startNode(readReplicaId);

    assertThat(readLocalValue(readReplicaId)).isEqualTo("old");
  }

  @Test
  void emptiedShardRebuildsAReadReplicaThatReturnsLater() throws Exception {
    assertThat(readLocalValue(readReplicaId)).isEqualTo("old");
    cluster.stopNode(readReplicaId);
    for (String nodeId : List.of("a0", "b0", "c0")) {
      cluster.stopNode(nodeId);
      DurableFiles.deleteDirectory(directory.resolve(nodeId));
    }
    for (String nodeId : List.of("a0", "b0", "c0")) {
      cluster.startNode(nodeId);
    }
    cluster.forceShard(0);
    cluster.waitUntilWritable("a0");
    cluster.startNode(readReplicaId);

    assertThat(readLocalValue(readReplicaId)).isNull();
  }

  @Test
  void voterThatLeftBeforeTheLostWritesKeepsItsDisk() throws Exception {
    cluster.stopNode("c0");
    // Exceeds the clock reservation of c0's last batch.
    Thread.sleep(2000);
    cluster.waitUntilWritable("a0");
    writeValue("a0", "new");
    assertThat(readLocalValue("b0")).isEqualTo("new");
    cluster.stopNode("a0");
    DurableFiles.deleteDirectory(directory.resolve("a0"));
    cluster.startNode("a0");
    forceRecovery("a0");

    cluster.startNode("c0");

    assertThat(readLocalValue("c0")).isEqualTo("new");
    assertThat(DurableFiles.listFiles(directory.resolve("c0"), ".damaged")).isEmpty();
  }

  @Test
  void forcedRecoveryThatCannotServeGivesNothingUp() throws Exception {
    cluster.close();
    cluster =
        new TestCluster(
            directory.resolve("pair"), List.of("a", "b"), 1, Map.of("repair_rows_per_second", "0"));
    cluster.startAllNodes();
    writeValue("a0", "new");
    cluster.stopNode("a0");
    cluster.stopNode("b0");
    DurableFiles.deleteDirectory(directory.resolve("pair/a0"));
    cluster.startNode("a0");
    try (TestClient client = cluster.connectTo("a0")) {
      waitUntil("the override is accepted", () -> client.getText("FORCERECOVERY").equals("OK"));
    }

    cluster.startNode("b0");

    assertThat(readLocalValue("a0")).isEqualTo("new");
    assertThat(readLocalValue("b0")).isEqualTo("new");
  }

  @Test
  void survivorWithADamagedDiskReleasesItsErasedPeers() throws Exception {
    cluster.close();
    Path root = directory.resolve("pair");
    cluster = new TestCluster(root, List.of("a", "b"), 1, Map.of());
    cluster.enableTopologySync();
    cluster.startAllNodes();
    writeValue("a0", "new");
    try (TestClient client = cluster.connectTo("a0")) {
      // The flush of this write logs the previous one as committed.
      waitUntil("a later write", () -> client.getText("SET", "later", "value").equals("OK"));
    }
    List.of("a0", "b0").forEach(cluster::stopNode);
    DurableFiles.deleteDirectory(root.resolve("b0"));
    DurableFiles.deleteDirectory(root.resolve("a0/rows"));

    cluster.startNode("a0");
    cluster.startNode("b0");

    assertThat(readLocalValue("a0")).isEqualTo("new");
    assertThat(readLocalValue("b0")).isEqualTo("new");
  }

  @Test
  void overrideWithoutAWriteQuorumIsRefused() throws Exception {
    List.of("a0", "b0", "c0").forEach(cluster::stopNode);
    cluster.startNode("a0");
    try (TestClient client = cluster.connectTo("a0")) {
      waitUntil("a0 recovers", () -> client.getText("PING").contains("0 of 2 peers"));
      assertThat(client.getText("FORCERECOVERY")).startsWith("-UNAVAILABLE FORCERECOVERY needs");
    }
  }

  @Test
  void shardThatIsEmptiedWithoutItsReadReplicaInTheTopologyRebuildsIt() throws Exception {
    cluster.close();
    cluster =
        new TestCluster(
            directory.resolve("single"), List.of("a"), 1, Map.of("repair_rows_per_second", "0"));
    Topology initial = cluster.getTopology();
    readReplicaId = cluster.addReadReplica("a0");
    Topology extended = cluster.getTopology();
    cluster.startAllNodes();
    cluster.startNode(readReplicaId);
    writeValue("a0", "lost");
    assertThat(readLocalValue(readReplicaId)).isEqualTo("lost");
    List.of("a0", readReplicaId).forEach(cluster::stopNode);
    DurableFiles.deleteDirectory(directory.resolve("single/a0"));
    cluster.setTopology(initial);
    cluster.startNode("a0");
    cluster.forceShard(0);
    cluster.waitUntilWritable("a0");

    cluster.setTopology(extended);
    cluster.sendTopology("a0");
    cluster.startNode(readReplicaId);

    assertThat(readLocalValue(readReplicaId)).isNull();
  }

  /** Leaves a0 running on an empty disk, b0 running without the write, and c0 stopped. */
  private void loseBothCopiesOfAWrite() throws Exception {
    cluster.stopNode("b0");
    writeValue("a0", "new");
    assertThat(readLocalValue(readReplicaId)).isEqualTo("new");
    cluster.stopNode("a0");
    cluster.stopNode("c0");
    DurableFiles.deleteDirectory(directory.resolve("a0"));
    cluster.startNode("a0");
    cluster.startNode("b0");
  }

  private void forceRecovery(String nodeId) throws Exception {
    try (TestClient client = cluster.connectTo(nodeId)) {
      waitUntil("one peer is missing", () -> client.getText("PING").contains("1 of 2 peers"));
      assertThat(client.getText("FORCERECOVERY")).isEqualTo("OK");
    }
    cluster.waitUntilWritable(nodeId);
  }

  private String readGeneration(String nodeId) throws Exception {
    String[] reply = {""};
    try (TestClient client = cluster.connectTo(nodeId)) {
      waitUntil(
          nodeId + " answers GENERATION",
          () -> {
            reply[0] = client.getText("GENERATION", "DEADLINE", "500");
            return !reply[0].startsWith("-");
          });
    }
    return reply[0];
  }

  private void writeValue(String nodeId, String value) throws Exception {
    runUntilAvailable(nodeId, "CSET", "key", value);
  }

  private Object readLocalValue(String nodeId) throws Exception {
    return runUntilAvailable(nodeId, "CGET", "key", "QUORUM").getFirst();
  }

  private List<?> runUntilAvailable(String nodeId, String command, String key, String argument)
      throws Exception {
    Object[] reply = new Object[1];
    try (TestClient client = cluster.connectTo(nodeId)) {
      waitUntil(
          nodeId + " answers " + command,
          () -> {
            reply[0] = client.getList("TAG", "1", command, key, argument, "LOCAL").getLast();
            return reply[0] instanceof List;
          });
    }
    return (List<?>) reply[0];
  }
}
