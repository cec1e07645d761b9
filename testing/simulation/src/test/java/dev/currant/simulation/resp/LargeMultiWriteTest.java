package dev.currant.simulation.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.runtime.RandomValues;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An {@code MSET} of values of 1 MiB on an idle shard. */
final class LargeMultiWriteTest {
  @Test
  void writeOfThreeValuesSucceeds() {
    assertThat(writeValues(3)).hasToString("OK");
  }

  /** An expected failure: see journal/bug-1748-unknown-beside-a-healthy-quorum.md. */
  @Test
  void knownIssueWriteOfFifteenValuesGetsUnknown() {
    assertThat(writeValues(15).getErrorName()).isEqualTo("UNKNOWN");
  }

  private static RespValue writeValues(int valueCount) {
    Scenario replicas = new Scenario(1, 3, 2);
    replicas.keyCount = 100;
    replicas.setRoundTripsMillis(12, 70, 62);
    try (ScriptedServers servers = new ScriptedServers(new ServerScenario(replicas))) {
      servers.runUntilMillis(3000);
      List<String> arguments = new ArrayList<>(List.of("MSET"));
      for (String key : servers.listKeys(0).subList(0, valueCount)) {
        arguments.add(key);
        arguments.add(new String(RandomValues.createValue(1 << 20, arguments.size()), ISO_8859_1));
      }

      CompletableFuture<RespValue> reply =
          servers.sendCommand(servers.connectTo(0, 0), arguments.toArray(String[]::new));
      servers.runUntilMillis(6000);

      return reply.resultNow();
    }
  }
}
