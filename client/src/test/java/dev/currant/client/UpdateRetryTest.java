package dev.currant.client;

import static dev.currant.client.FakeCluster.LONG_DEADLINE;
import static dev.currant.client.FakeCluster.awaitErrorCode;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.FakeNode.Command;
import dev.currant.protocol.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class UpdateRetryTest {
  private static final RequestOptions OPTIONS =
      RequestOptions.DEFAULT.withDeadline(Duration.ofSeconds(3));

  @ParameterizedTest
  @CsvSource({"CONFLICT, CONFLICT", "BUSY, UNKNOWN", "ERR, UNKNOWN"})
  void lostUpdateIsRepeatedOnceAndNoRefusalIsThenDefinite(String reply, ErrorCode expectedCode)
      throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      FakeNode node = cluster.getNode(0);
      CompletableFuture<?> update = startUpdate(cluster.connectClient());
      Command first = node.takeCommand();
      node.dropConnections();

      Command second = node.takeCommand();
      assertThat(second.getOption("REQUESTID"))
          .isEqualTo(first.getOption("REQUESTID"))
          .containsOnlyDigits();
      assertThat(second.getOption("FIRSTAFTER")).isEqualTo(first.getOption("AFTER"));
      assertThat(second.getOption("AFTER")).isEqualTo(first.getOption("BEFORE"));
      second.replyError(reply + " scripted");
      assertThat(awaitErrorCode(update)).isEqualTo(expectedCode);
      assertThat(node.commands).isEmpty();
    }
  }

  @Test
  void lateReplyOfAFrozenNodeIsIgnored() throws Exception {
    try (FakeCluster cluster = new FakeCluster(2, 1)) {
      FakeNode local = cluster.getNode(0);
      CurrantClient client = cluster.connectClient();
      CompletableFuture<UpdateResult<Boolean>> update = startUpdate(client);
      Command first = local.takeCommand();
      local.freezeNode();
      Command second = cluster.getNode(1).takeCommand();

      first.replyError("CONFLICT outdated");
      local.handler = command -> command.replyValue("follows the late reply", 1);
      local.resumeNode();
      client.get("other", LONG_DEADLINE);
      second.replyCommitted(9);

      assertThat(update.get().version()).isEqualTo(9);
    }
  }

  @Test
  void updateBehindAWriteOfItsKeyHasNoIdAndIsNotRepeated() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      FakeNode node = cluster.getNode(0);
      CurrantClient client = cluster.connectClient();
      var unused = client.setAsync("key", "value", OPTIONS);
      CompletableFuture<?> update = startUpdate(client);
      node.takeCommand();

      assertThat(node.takeCommand().arguments).contains("SEQUENCE").doesNotContain("REQUESTID");
      node.dropConnections();
      assertThat(awaitErrorCode(update)).isEqualTo(ErrorCode.UNKNOWN);
      assertThat(node.commands).isEmpty();
    }
  }

  private static CompletableFuture<UpdateResult<Boolean>> startUpdate(CurrantClient client) {
    return client.updateAsync("key".getBytes(UTF_8), Update.deleteWithSequence(1), OPTIONS);
  }
}
