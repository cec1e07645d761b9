package dev.currant.client.internal.routing;

import static dev.currant.client.FakeCluster.LONG_DEADLINE;
import static dev.currant.client.FakeCluster.formatToken;
import static dev.currant.client.FakeCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.CurrantClient;
import dev.currant.client.FakeCluster;
import dev.currant.client.FakeNode;
import dev.currant.client.FakeNode.Command;
import dev.currant.client.ReadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ReadDuplicatorTest {

  @Test
  void busyFailoverDuplicatesOnlyReadsWithinOneSessionAndThenClosesItsConnections()
      throws Exception {
    try (FakeCluster cluster = new FakeCluster(2, 1)) {
      FakeNode remote = cluster.getNode(1);
      remote.probeDelayMillis = 10;
      cluster.getNode(0).probeReply = "-LOADING catching up\r\n";
      // A first attempt gets no reply, as behind a lost segment. The test receives the second.
      Set<String> receivedKeys = ConcurrentHashMap.newKeySet();
      remote.handler =
          command -> {
            if (!receivedKeys.add(command.getKey())) {
              remote.commands.add(command);
            }
          };
      CurrantClient client = cluster.connectClient();
      List<CompletableFuture<ReadResult>> reads = new ArrayList<>();
      waitUntil(
          () -> {
            var unused = client.setAsync("written" + reads.size(), "value", LONG_DEADLINE);
            reads.add(client.getAsync(Integer.toString(reads.size()), LONG_DEADLINE));
            return remote.commands.size() >= 10;
          });
      assertThat(remote.commands).allMatch(command -> command.arguments.get(0).equals("CGET"));

      Command duplicate = remote.takeCommand();
      duplicate.replyValue("duplicate", 7);
      assertThat(reads.get(Integer.parseInt(duplicate.getKey())).get().getValueAsString())
          .isEqualTo("duplicate");
      remote.handler = command -> command.replyValue(command.getOption("SESSION"), 1);
      assertThat(client.get("key", LONG_DEADLINE).getValueAsString()).isEqualTo(formatToken(0, 7));
      waitUntil(() -> client.getStatistics().openConnectionCount() == 2);
    }
  }
}
