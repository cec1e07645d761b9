package dev.currant.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.protocol.SessionToken;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** At W = N no read asks a peer. {@link UntrustedInputTest} covers three replicas. */
final class FarAheadTokenTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void tokenOfAShardThatIsAheadFailsNoRequestAndMovesNoClock(
      int replicaCount, @TempDir Path directory) throws Exception {
    long aheadClock =
        TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()) + TimeUnit.HOURS.toNanos(1);
    SessionToken token = new SessionToken("test", replicaCount);
    token.mergeClock(replicaCount - 1, aheadClock);
    String text = new String(token.encodeText(), US_ASCII);
    List<String> regions = List.of("a", "b").subList(0, replicaCount);
    try (TestCluster cluster = new TestCluster(directory, regions, 1, Map.of()).startAllNodes();
        TestClient client = cluster.connectTo("a0")) {
      Object version =
          client.getList("CSET", "key", "value", "SESSION", text, "DEADLINE", "20000").getFirst();

      assertThat(Long.parseLong((String) version, 16))
          .isLessThan(aheadClock - TimeUnit.MINUTES.toNanos(50));
      assertThat(client.getList("CGET", "key", "SESSION", text, "DEADLINE", "20000"))
          .startsWith("value");
    }
  }
}
