package dev.currant.client;

import static dev.currant.client.FakeCluster.LONG_DEADLINE;
import static dev.currant.client.FakeCluster.formatToken;
import static dev.currant.client.FakeCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.FakeNode.Command;
import dev.currant.protocol.LeaseGrant;
import dev.currant.protocol.ReadPath;
import dev.currant.protocol.Versions;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class SlotMoveTest {
  /** In slot 12,182, which the second of two shards has. */
  private static final byte[] KEY = "foo".getBytes(UTF_8);

  @AutoClose private final FakeCluster cluster = new FakeCluster(1, 1);
  private final FakeNode node = cluster.getNode(0);
  private final CurrantClient client = cluster.connectClient();

  SlotMoveTest() throws Exception {}

  @Test
  void newOwnerGetsTheTokensOfTheFormerOneInBothDirections() throws Exception {
    Command first = readKey(100);
    changeShardCount(2);
    Command second = readKey(200);
    changeShardCount(1);
    Command third = readKey(300);

    assertThat(second.socket).isNotEqualTo(first.socket);
    assertThat(second.getOption("SESSION")).isEqualTo(formatToken(100));
    assertThat(third.socket).isEqualTo(first.socket);
    assertThat(third.getOption("SESSION")).isEqualTo(formatToken(200));
  }

  @Test
  void tokenOfANewSessionCoversARowThatWasCachedBeforeTheMove() throws Exception {
    client.close();
    CurrantClient caching =
        cluster.connectClient(cluster.createConfig().setNearCacheBytes(1 << 20));
    String grant =
        FakeNode.encodeArray(
            ":1\r\n",
            ":" + TimeUnit.MINUTES.toNanos(10) + "\r\n",
            FakeNode.encodeBulk(Versions.formatVersion(100)),
            FakeNode.encodeBulk(""),
            FakeNode.encodeBulk(""),
            FakeNode.encodeBulk(Versions.formatVersion(0)));
    node.handler =
        command -> {
          if (command.arguments.get(0).equals("LEASE")) {
            command.replyRaw(grant);
          } else {
            command.replyValue("value", 100);
          }
        };
    waitUntil(() -> caching.get(KEY, LONG_DEADLINE).getPath() == ReadPath.LEASE);
    changeShardCount(2);
    Session session = caching.createSession();

    assertThat(session.get(KEY, LONG_DEADLINE).getVersion()).isEqualTo(100);
    assertThat(session.exportToken()).isEqualTo(formatToken(100));
  }

  @Test
  void writeWaitsForTheWriteThatTheFormerOwnerStillHas() throws Exception {
    CompletableFuture<WriteResult> firstWrite = client.setAsync(KEY, KEY, LONG_DEADLINE);
    Command first = node.takeCommand();
    changeShardCount(2);
    CompletableFuture<WriteResult> secondWrite = client.deleteAsync(KEY, LONG_DEADLINE);

    assertThat(readKey(50).arguments).as("a later read passes the write").startsWith("CGET");
    first.replyCommitted(100);
    Command second = node.takeCommand();
    second.replyCommitted(200);

    assertThat(second.socket).isNotEqualTo(first.socket);
    assertThat(second.getOption("SESSION")).isEqualTo(formatToken(100));
    assertThat(secondWrite.get().version()).isGreaterThan(firstWrite.get().version());
  }

  @Test
  void newOwnerInheritsOnlyTheWritesThatWereAbandonedBeforeTheMove() throws Exception {
    String beforeClock = abandonWrite(KEY);
    changeShardCount(2);
    abandonWrite("bar".getBytes(UTF_8));

    var unused = client.deleteAsync(KEY, LONG_DEADLINE);

    assertThat(node.takeCommand().getOption("AFTER")).isEqualTo(beforeClock);
  }

  @Test
  void writeFollowsAWriteThatWasAbandonedTwoSlotMapsEarlier() throws Exception {
    String beforeClock = abandonWrite(KEY);
    changeShardCount(2);
    changeShardCount(3);

    var unused = client.deleteAsync(KEY, LONG_DEADLINE);

    assertThat(node.takeCommand().getOption("AFTER")).isEqualTo(beforeClock);
  }

  @Test
  void bulkRowFollowsARowThatWasInFlightDuringTwoSlotMapChanges() throws Exception {
    BulkWriter writer = client.createBulkWriter((rowIndex, key, value, error) -> {});
    writer.writeRow(KEY, KEY);
    Command first = node.takeCommand();
    changeShardCount(2);
    changeShardCount(3);
    first.replyError("UNKNOWN scripted");

    writer.deleteRow(KEY);

    assertThat(node.takeCommand().getOption("AFTER")).isEqualTo(first.getOption("BEFORE"));
  }

  @Test
  void readThatMustBeForwardedIsRepeatedWithoutLocal() throws Exception {
    CompletableFuture<ReadResult> read = client.getAsync(KEY, LONG_DEADLINE);
    Command first = node.takeCommand();
    first.replyError("UNAVAILABLE " + LeaseGrant.FORWARDING_REQUIRED);
    Command second = node.takeCommand();
    second.replyValue("value", 100);

    assertThat(first.arguments).contains("LOCAL");
    assertThat(second.arguments).doesNotContain("LOCAL");
    assertThat(read.get().getVersion()).isEqualTo(100);
  }

  @Test
  void writeMayWaitForItsWholeDeadlineDuringAMove() throws Exception {
    node.probeSuffix = " MOVING";
    changeShardCount(1);
    long startClock = FakeNode.getShardClock();
    var unused = client.deleteAsync(KEY, LONG_DEADLINE);

    assertThat(Long.parseLong(node.takeCommand().getOption("BEFORE")) - startClock)
        .isGreaterThan(TimeUnit.SECONDS.toNanos(25));
  }

  private String abandonWrite(byte[] key) throws Exception {
    CompletableFuture<WriteResult> write = client.deleteAsync(key, RequestOptions.DEFAULT);
    Command command = node.takeCommand();
    command.replyError("UNKNOWN scripted");
    write.handle((result, error) -> error).get();
    return command.getOption("BEFORE");
  }

  private Command readKey(long version) throws Exception {
    CompletableFuture<ReadResult> read = client.getAsync(KEY, LONG_DEADLINE);
    Command command = node.takeCommand();
    command.replyValue("value", version);
    assertThat(read.get().getVersion()).isEqualTo(version);
    return command;
  }

  private void changeShardCount(int shardCount) throws InterruptedException {
    cluster.changeShardCount(shardCount);
    waitUntil(() -> node.highestClientVersion.get() == cluster.topologyVersion);
  }
}
