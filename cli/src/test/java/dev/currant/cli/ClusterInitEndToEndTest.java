package dev.currant.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.cluster.LocalCluster;
import dev.currant.cluster.process.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code cluster init} on two shards with one voter each. */
@Timeout(300)
class ClusterInitEndToEndTest {
  @TempDir private Path directory;
  @AutoClose private TestCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = TestCluster.createWithReshardPorts(directory);
    cluster
        .startCluster("--regions=1", "--shards=2", "--set=warm_up=false", "--set=cache_size_mb=64")
        .assertSuccess();
  }

  @Test
  void erasedShardStartsOnlyWithForce() throws IOException {
    List<String> generations = List.of(getField("a0", "generation"), getField("a1", "generation"));
    assertThat(runInit().assertSuccess()).contains("exists already");
    runInit("--shard=1", "--force").assertFailure("a voter of shard 1 has its data");
    runInit("--shard=2", "--force").assertFailure("--shard is 2");
    runInit("--force").assertFailure("give both --shard and --force");

    eraseNodes("a1");
    runInit().assertFailure("no voter has the data of the shards [1]");
    assertThat(cluster.sendRequest("a", "a1", "PING")).startsWith("-LOADING");
    runInit("--shard=1", "--force").assertSuccess();

    assertThat(cluster.sendRequest("a", "a1", "PING")).isEqualTo("+PONG");
    assertThat(getField("a0", "generation")).isEqualTo(generations.getFirst());
    assertThat(getField("a1", "generation")).isNotIn(generations);
  }

  /** Bug 1509. The hash tag "b" is in shard 0, and "a" is in shard 1. */
  @Test
  void restoreReloadsOnlyTheErasedShard() throws IOException {
    for (String key : List.of("{b}intact", "{a}lost", "{a}written", "{a}renewed", "{a}counted")) {
      cluster.requireReply("a", "SET " + key + " 50");
    }
    Path file = directory.resolve("shop.backup");
    String address = "--address=" + cluster.getAddress("a");
    CommandResult.runCommand("backup", file, address).assertSuccess();
    cluster.requireReply("a", "SET {b}intact 0");
    eraseNodes("a1");
    runInit("--shard=1", "--force").assertSuccess();
    for (String request : List.of("SET {a}written 7", "EXPIRE {a}renewed 99", "DECR {a}counted")) {
      assertThat(cluster.sendRequest("a", "a1", request)).doesNotStartWith("-");
    }

    CommandResult result = CommandResult.runCommand("restore", file, address, "--shard=1");

    assertThat(result.exitCode()).isEqualTo(3);
    assertThat(result.errorOutput()).contains("{a}counted", "{a}renewed").doesNotContain("written");
    assertThat(cluster.sendRequest("a", "a1", "EXISTS {a}renewed")).isEqualTo(":0");
    CommandResult.runCommand("restore", file, address, "--shard=1", "--purged-keys=write");
    assertThat(cluster.requireReply("a", "GET {b}intact")).isEqualTo("0");
    assertThat(cluster.sendRequest("a", "a1", "GET {a}lost")).isEqualTo("50");
    assertThat(cluster.sendRequest("a", "a1", "GET {a}renewed")).isEqualTo("50");
    assertThat(cluster.sendRequest("a", "a1", "GET {a}written")).isEqualTo("7");
  }

  /** Bug 2047. The unclosed quote ends the first run, and leaves its job unfinished. */
  @Test
  void importStopsIfAnErasureHasRemovedAllCopiesOfItsRecord() throws IOException {
    Path file = Files.writeString(directory.resolve("rows.csv"), "key,value\nk,1\n\"unclosed");
    String address = "--address=" + cluster.getAddress("a");
    String stateOption = "--checkpoint-dir=" + directory.resolve("state");
    assertThat(CommandResult.runCommand("import", file, address, stateOption).exitCode())
        .isPositive();
    eraseNodes("a0", "a1");
    runInit("--shard=0", "--force").assertSuccess();
    runInit("--shard=1", "--force").assertSuccess();
    cluster.requireReply("a", "SET k later");
    Files.writeString(file, "key,value\nk,1\n");

    CommandResult.runCommand("import", file, address, stateOption).assertFailure("--restart");
    String otherStateOption = "--checkpoint-dir=" + directory.resolve("other-machine");
    CommandResult.runCommand("import", file, address, otherStateOption)
        .assertFailure("--ignore-lost-jobs");

    assertThat(cluster.requireReply("a", "GET k")).isEqualTo("later");
    CommandResult.runCommand("import", file, address, stateOption, "--restart").assertSuccess();
    assertThat(directory.resolve("state")).isEmptyDirectory();
    CommandResult.runCommand("import", file, address, stateOption, "--ignore-lost-jobs")
        .assertSuccess();
    CommandResult.runCommand("import", file, address, otherStateOption).assertSuccess();
  }

  /** Bug 2040. */
  @Test
  void backfillReplacesARestoredRowOnlyWithTheOption() throws IOException {
    cluster.requireReply("a", "SET {a}key live");
    Path file = directory.resolve("shop.backup");
    String address = "--address=" + cluster.getAddress("a");
    CommandResult.runCommand("backup", file, address).assertSuccess();
    eraseNodes("a1");
    runInit("--shard=1", "--force").assertSuccess();
    CommandResult.runCommand("restore", file, address, "--shard=1").assertSuccess();

    for (String nodeId : List.of("a0", "a1")) {
      assertThat(cluster.sendRequest("a", nodeId, "CSET {a}key dump BACKFILL"))
          .contains("-ERR", "IGNORELOSSES");
    }

    assertThat(cluster.sendRequest("a", "a1", "GET {a}key")).isEqualTo("live");
    Path dump = Files.writeString(directory.resolve("dump.csv"), "key,value\n{a}key,new\n");
    String stateOption = "--checkpoint-dir=" + directory.resolve("state");
    CommandResult.runCommand(
            "import", dump, address, stateOption, "--backfill", "--purged-keys=write")
        .assertSuccess();
    assertThat(cluster.sendRequest("a", "a1", "GET {a}key")).isEqualTo("new");
  }

  @Test
  void repeatedCommandFinishesAnInterruptedOneButRecreatesNoErasedCluster() throws IOException {
    eraseNodes("a0", "a1");
    runInit().assertFailure("no voter has the data of the shards [0, 1]");

    // The cluster now equals a new one. A command stops after it has created only shard 1.
    Files.delete(directory.resolve("cluster-created"));
    sendInitAction("a0", "PREPARE", "+PREPARED");
    sendInitAction("a1", "PREPARE", "+PREPARED");
    sendInitAction("a1", "CREATE", "+HAS_DATA");
    String generation = getField("a1", "generation");
    cluster.attachCluster().killNode("a0");
    cluster.attachCluster().startNode("a0");

    assertThat(runInit().assertSuccess()).contains("created the shards [0]");
    assertThat(cluster.sendRequest("a", "a0", "PING")).isEqualTo("+PONG");
    assertThat(getField("a1", "generation")).isEqualTo(generation);
  }

  private CommandResult runInit(String... options) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of("cluster", "init", "--topology=" + directory.resolve("topology.json")),
                Stream.of(options))
            .toArray());
  }

  private void eraseNodes(String... nodeIds) throws IOException {
    LocalCluster local = cluster.attachCluster();
    for (String nodeId : nodeIds) {
      local.killNode(nodeId);
      local.wipeNode(nodeId);
    }
    for (String nodeId : nodeIds) {
      local.startNode(nodeId);
    }
    for (String nodeId : nodeIds) {
      assertThat(
              Polling.waitUntil(() -> getField(nodeId, "cluster_id") != null, TestCluster.TIMEOUT))
          .isTrue();
      sendInitAction(nodeId, "STATUS", "+EMPTY");
    }
  }

  private void sendInitAction(String nodeId, String action, String expectedReply)
      throws IOException {
    String request = "INITSHARD %s %s %s".formatted(getField(nodeId, "cluster_id"), nodeId, action);
    Polling.Condition isAnswered =
        () -> cluster.sendRequest("a", nodeId, request).equals(expectedReply);
    assertThat(Polling.waitUntil(isAnswered, TestCluster.TIMEOUT)).isTrue();
  }

  private String getField(String nodeId, String name) throws IOException {
    return cluster.attachCluster().getNodeStatus(nodeId).info().get(name);
  }
}
