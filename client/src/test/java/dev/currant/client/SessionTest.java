package dev.currant.client;

import static dev.currant.client.FakeCluster.LONG_DEADLINE;
import static dev.currant.client.FakeCluster.formatToken;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.client.FakeNode.Command;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SessionTest {

  @Test
  void callFromDependentActionCarriesTheResultsToken() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      CurrantClient client = cluster.connectClient();
      FakeNode node = cluster.getNode(0);
      CompletableFuture<ReadResult> second =
          client
              .setAsync("key", "value", LONG_DEADLINE)
              .thenCompose(result -> client.getAsync("key", LONG_DEADLINE));
      node.takeCommand().replyCommitted(7);
      Command read = node.takeCommand();
      assertThat(read.getOption("SESSION")).isEqualTo(formatToken(7));
      read.replyValue("value", 5);
      second.get();
      assertThat(client.exportToken()).isEqualTo(formatToken(7));
    }
  }

  @Test
  void keepsOneTokenPerShardAndMergesThemForExport() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 2)) {
      CurrantClient client = cluster.connectClient();
      FakeNode node = cluster.getNode(0);
      Map<String, String> sentTokens = new ConcurrentHashMap<>();
      node.handler =
          command -> {
            sentTokens.put(command.getKey(), command.getOption("SESSION"));
            command.replyValue("value", command.getKey().equals("a") ? 9 : 4);
          };
      for (String key : List.of("a", "b", "a", "b")) {
        client.get(key, LONG_DEADLINE);
      }
      assertThat(sentTokens).isEqualTo(Map.of("a", formatToken(9), "b", formatToken(4)));
      assertThat(client.exportToken()).isEqualTo(formatToken(9));
    }
  }

  @Test
  void importedTokenAffectsOnlyItsSession() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      CurrantClient client = cluster.connectClient();
      FakeNode node = cluster.getNode(0);
      node.handler = command -> command.replyValue(command.getOption("SESSION"), 2);
      Session session = client.createSession();
      session.importToken(formatToken(Long.MAX_VALUE));
      session.importToken(formatToken(1));
      assertThat(session.get("key", LONG_DEADLINE).getValueAsString())
          .isEqualTo(formatToken(Long.MAX_VALUE));
      assertThat(session.exportToken()).isEqualTo(formatToken(Long.MAX_VALUE));
      assertThat(client.get("key", LONG_DEADLINE).getValueAsString()).isEqualTo(formatToken(0));
    }
  }

  @Test
  void refusesMalformedTokenAndExportsCookieSafeText() throws Exception {
    try (FakeCluster cluster = new FakeCluster(5, 1)) {
      CurrantClient client = cluster.connectClient();
      Session session = client.createSession();
      String token = formatToken(-1L >>> 1, 2, 3, 4, 5);
      session.importToken(token);
      for (String malformed : List.of("", "not a token", formatToken(9), "A".repeat(100_000))) {
        assertThatThrownBy(() -> session.importToken(malformed))
            .isInstanceOf(IllegalArgumentException.class)
            .hasMessageContaining("session token");
      }
      assertThat(session.exportToken()).isEqualTo(token).matches("[A-Za-z0-9_-]{1,60}");
    }
  }
}
