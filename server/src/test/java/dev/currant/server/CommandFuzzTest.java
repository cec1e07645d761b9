package dev.currant.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.protocol.Limits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends seeded random commands to a running node. RequestParserTest covers malformed framing. */
final class CommandFuzzTest {
  private static final int COMMANDS_PER_CASE = 20;

  /** Listed here, so that a command that names a file or a host never gets random arguments. */
  private static final List<String> NAMES =
      List.of(
          ("GET MGET EXISTS CGET CMGET CEXPLAIN SCAN CSCAN SET MSET DEL UNLINK CSET CDEL CMSET TAG PING ECHO HELLO"
                  + " AUTH SELECT READONLY CLIENT COMMAND CONFIG CLUSTER TOPOLOGY INFO INCR MULTI EXEC DISCARD RESET SLOWLOG DBSIZE TYPE STRLEN NOSUCH")
              .split(" ", -1));

  private static final List<String> WORDS =
      List.of(
          ("CONFIDENCE QUORUM DEADLINE SESSION LOCAL BULK WITHVALUES CLOCK MATCH COUNT TYPE string GET INFO SLOTS NODES SHARDS KEYSLOT SETNAME"
                  + " GETNAME SETINFO AUTH default LIST ID LEN FILTERBY PATTERN DOCS NX EX a k {k}1 {} * [ [^ [a- \\ *?*?* 0 0 1 1 2 2 3 10 -1 -0 +1 0.5 1.0 .5 1e9 NaN"
                  + " 0.9999999999999 60001 2147483647 2147483648 9223372036854775807 9223372036854775808 -9223372036854775808"
                  + " 18446744073709551615 %s %n \r\n \0 \u00ff")
              .split(" ", -1));

  @Test
  void everyCommandGetsExactlyOneWellFormedReply(@TempDir Path directory) throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a"), 2, Map.of()).startAllNodes();
        TestClient client = cluster.connectTo("a0")) {
      String token = (String) client.getList("CGET", "k").getLast();
      long firstSeed = Long.getLong("fuzz.firstSeed", 0);
      for (long seed = firstSeed; seed < firstSeed + 250 * Long.getLong("fuzz.scale", 1); seed++) {
        SplittableRandom random = new SplittableRandom(seed);
        String commands =
            Stream.generate(() -> createCommand(random, token))
                .limit(COMMANDS_PER_CASE)
                .collect(Collectors.joining());
        try {
          client.sendText(commands);
          client.readReplies(COMMANDS_PER_CASE);
          assertThat(client.getText("RESET")).isEqualTo("RESET");
          assertThat(client.getText("ECHO", "end")).isEqualTo("end");
        } catch (IOException | RuntimeException | AssertionError failure) {
          throw new AssertionError(
              "seed " + seed + " sent " + commands.replace("\r\n", " "), failure);
        }
      }
      assertThat(client.getInfo()).containsEntry("replica_restarts", "0");
    }
  }

  private static String createCommand(SplittableRandom random, String token) {
    List<String> arguments =
        new ArrayList<>(random.nextInt(4) == 0 ? List.of("TAG", "7") : List.of());
    arguments.add(NAMES.get(random.nextInt(NAMES.size())));
    for (int remaining = random.nextInt(7); remaining > 0; remaining--) {
      arguments.add(
          switch (random.nextInt(30)) {
            case 0 -> "";
            case 1 -> "9".repeat(Limits.MAX_KEY_BYTES + random.nextInt(2));
            case 2 -> token;
            case 3 -> token.substring(random.nextInt(token.length()));
            default -> WORDS.get(random.nextInt(WORDS.size()));
          });
    }
    return TestClient.encodeCommand(arguments.toArray(String[]::new));
  }
}
