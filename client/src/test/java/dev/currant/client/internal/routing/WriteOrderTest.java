package dev.currant.client.internal.routing;

import static dev.currant.client.FakeCluster.LONG_DEADLINE;
import static dev.currant.client.FakeCluster.awaitErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.CurrantClient;
import dev.currant.client.FakeCluster;
import dev.currant.client.FakeNode;
import dev.currant.client.FakeNode.Command;
import dev.currant.client.ReadResult;
import dev.currant.client.RequestOptions;
import dev.currant.client.WriteResult;
import dev.currant.protocol.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WriteOrderTest {
  @Test
  void writeThroughAnotherNodeIsOrderedAfterAnUnansweredOneOfItsKey() throws Exception {
    try (FakeCluster cluster = new FakeCluster(2, 1)) {
      CurrantClient client = cluster.connectClient();
      CompletableFuture<WriteResult> first =
          client.setAsync(
              "key", "first", RequestOptions.DEFAULT.withDeadline(Duration.ofSeconds(6)));
      Command unanswered = cluster.getNode(0).takeCommand();
      cluster.getNode(0).freezeNode();
      CompletableFuture<ReadResult> read = client.getAsync("other", LONG_DEADLINE);
      cluster.getNode(1).takeCommand().replyValue("value", 1);
      read.get();

      CompletableFuture<WriteResult> second = client.setAsync("key", "second", LONG_DEADLINE);
      Command command = cluster.getNode(1).takeCommand();
      command.replyCommitted(2);

      assertThat(command.getOption("AFTER")).isEqualTo(unanswered.getOption("BEFORE"));
      assertThat(second.get().version()).isEqualTo(2);
      assertThat(awaitErrorCode(first)).isEqualTo(ErrorCode.UNKNOWN);
    }
  }

  @Test
  void refusedWriteIsNotSentAgainAfterALaterOneOfItsKey() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      CurrantClient client = cluster.connectClient();
      CompletableFuture<WriteResult> first = client.setAsync("key", "first", LONG_DEADLINE);
      CompletableFuture<WriteResult> second = client.setAsync("key", "second", LONG_DEADLINE);
      List<Command> commands =
          List.of(cluster.getNode(0).takeCommand(), cluster.getNode(0).takeCommand());

      commands.get(0).replyError("UNAVAILABLE the node was paused");
      commands.get(1).replyCommitted(2);

      assertThat(second.get().version()).isEqualTo(2);
      assertThat(awaitErrorCode(first)).isEqualTo(ErrorCode.UNAVAILABLE);
      assertThat(cluster.getNode(0).commands).isEmpty();
    }
  }

  @Test
  void refusedWritesOfOneKeyAreSentAgainInOrder() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      CurrantClient client = cluster.connectClient();
      List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
      List<Command> commands = new ArrayList<>();
      for (int index = 0; index < 50; index++) {
        writes.add(client.setAsync("key", "value " + index, LONG_DEADLINE));
        commands.add(cluster.getNode(0).takeCommand());
      }

      commands.forEach(command -> command.replyError("UNAVAILABLE the node was paused"));

      for (int index = 0; index < writes.size(); index++) {
        Command command = cluster.getNode(0).takeCommand();
        assertThat(command.arguments.get(2)).isEqualTo("value " + index);
        command.replyCommitted(index + 1);
        assertThat(writes.get(index).get().version()).isEqualTo(index + 1);
      }
    }
  }

  @Test
  void writeWaitsUntilItCanCarryBefore() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      cluster.getNode(0).probeReply = "-BUSY the node is overloaded\r\n";
      CurrantClient client = cluster.connectClient();
      CompletableFuture<WriteResult> expiring =
          client.setAsync(
              "expiring", "value", RequestOptions.DEFAULT.withDeadline(Duration.ofMillis(50)));
      CompletableFuture<WriteResult> waiting = client.setAsync("waiting", "value", LONG_DEADLINE);

      assertThat(awaitErrorCode(expiring)).isEqualTo(ErrorCode.UNAVAILABLE);
      cluster.getNode(0).probeReply = "+READY\r\n";

      Command command = cluster.getNode(0).takeCommand();
      assertThat(command.arguments).contains("waiting", "BEFORE");
      command.replyCommitted(1);
      assertThat(waiting.get().version()).isEqualTo(1);
    }
  }

  @Test
  void lostWriteIsReportedOnlyAfterItsExpiryOnAClockThatRunsATwelfthFast() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      CompletableFuture<WriteResult> write =
          cluster
              .connectClient()
              .setAsync("key", "value", RequestOptions.DEFAULT.withDeadline(Duration.ofSeconds(2)));
      long beforeClock = Long.parseLong(cluster.getNode(0).takeCommand().getOption("BEFORE"));
      long arrivalClock = FakeNode.getShardClock();
      cluster.getNode(0).close();

      assertThat(awaitErrorCode(write)).isEqualTo(ErrorCode.UNKNOWN);
      assertThat(FakeNode.getShardClock())
          .isGreaterThan(beforeClock + (beforeClock - arrivalClock) / 12);
    }
  }
}
