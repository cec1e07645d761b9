package dev.currant.client.internal.routing;

import static dev.currant.client.FakeCluster.LONG_DEADLINE;
import static dev.currant.client.FakeCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.CurrantClient;
import dev.currant.client.FakeCluster;
import dev.currant.client.FakeNode;
import dev.currant.client.ReadResult;
import dev.currant.client.RequestOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class LocalCopiesTest {
  /** Eight times the burst that the hedge budget allows. */
  private static final int STALLED_READ_COUNT = 256;

  @Test
  void readsAreSpreadOverBothCopiesAndWritesGoToTheVoter() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      cluster.addReadReplica().handler = command -> command.replyValue("read replica", 1);
      cluster.getNode(0).handler =
          command -> {
            if (command.arguments.get(0).equals("CSET")) {
              command.replyCommitted(1);
            } else {
              command.replyValue("voter", 1);
            }
          };
      CurrantClient client = cluster.connectClient();
      Map<String, Integer> countByNode = new HashMap<>(Map.of("voter", 0, "read replica", 0));

      waitUntil(
          () -> {
            assertThat(client.set("key", "value", LONG_DEADLINE).version()).isEqualTo(1);
            countByNode.merge(client.get("key", LONG_DEADLINE).getValueAsString(), 1, Integer::sum);
            return Collections.min(countByNode.values()) > 250;
          });
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void eitherCopyAnswersWhileTheOtherIsFrozen(int frozenIndex) throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      cluster.addReadReplica();
      cluster.getNode(1 - frozenIndex).handler = command -> command.replyValue("value", 1);
      CurrantClient client = cluster.connectClient();
      cluster.getNode(frozenIndex).freezeNode();

      for (int count = 0; count < 500; count++) {
        assertThat(client.get("key", LONG_DEADLINE).getVersion()).isEqualTo(1);
      }
    }
  }

  /** Each copy answers probes and half of the keys, so the client suspects neither. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noReadFailsWhileEachCopyStallsOrRefusesSomeKeys(boolean repliesBusy) throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      cluster.addReadReplica().handler = command -> answerRead(command, "1", repliesBusy);
      cluster.getNode(0).handler = command -> answerRead(command, "0", repliesBusy);
      // Long round trips prevent false suspicions, which would move the reads to the other copy.
      cluster.getNode(0).probeDelayMillis = 200;
      cluster.getNode(1).probeDelayMillis = 200;
      CurrantClient client =
          cluster.connectClient(cluster.createConfig().setNearCacheBytes(1 << 20));

      RequestOptions options = RequestOptions.DEFAULT.withDeadline(Duration.ofSeconds(10));
      List<CompletableFuture<ReadResult>> reads = new ArrayList<>();
      waitUntil(
          () -> {
            // The second miss of a key first waits for the request of the first.
            byte[] key = (reads.size() / 2 % 2 + ":" + reads.size()).getBytes(UTF_8);
            reads.add(client.getAsync(key, options));
            reads.add(client.getAsync(key, options));
            return reads.size() >= STALLED_READ_COUNT;
          });

      assertThat(reads).allMatch(read -> read.join().getVersion() == 1);
    }
  }

  private static void answerRead(FakeNode.Command command, String keyPrefix, boolean repliesBusy) {
    if (command.arguments.get(0).equals("LEASE")) {
      command.replyError("ERR no lease");
    } else if (command.getKey().startsWith(keyPrefix)) {
      command.replyValue("value", 1);
    } else if (repliesBusy) {
      command.replyError("BUSY too many requests");
    }
  }

  @Test
  void answerBelowARecentVersionIsRequestedAgainWithTheCurrentToken() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      cluster.addReadReplica().handler =
          command ->
              command.replyValue(
                  "value",
                  command.getOption("SESSION").equals(FakeCluster.formatToken(16)) ? 16 : 8);
      cluster.getNode(0).handler = command -> command.replyCommitted(16);
      CurrantClient client = cluster.connectClient();
      client.set("key", "value", LONG_DEADLINE);
      cluster.getNode(0).freezeNode();

      assertThat(client.get("key", LONG_DEADLINE).getVersion()).isEqualTo(16);
    }
  }

  @Test
  void readReplicaIsAddedAndRemovedWhileTheClientRuns() throws Exception {
    try (FakeCluster cluster = new FakeCluster(2, 1)) {
      CurrantClient client = cluster.connectClient();
      cluster.getNode(1).handler = command -> command.replyValue("remote", 1);
      FakeNode readReplica = cluster.addReadReplica();
      readReplica.handler = command -> command.replyValue("read replica", 1);
      cluster.getNode(0).close();

      waitUntil(() -> "read replica".equals(client.get("key", LONG_DEADLINE).getValueAsString()));
      cluster.readReplicas.clear();
      waitUntil(
          () ->
              "remote".equals(client.get("key", LONG_DEADLINE).getValueAsString())
                  && client.getStatistics().openConnectionCount() == 1);
    }
  }
}
