package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The link from voter 2 to voter 0 has an extra delay from 1 s to 3 s. No clock stops. */
final class FasterLinkTest {

  /** Known issue: see journal/bug-1113-faster-link-stops-local-reads.md. */
  @ParameterizedTest
  @CsvSource({"5, false", "10, true"})
  void knownIssueOneFasterLinkStopsLocalReads(long extraDelayMillis, boolean usesQuorum) {
    Scenario replicas = new Scenario(1, 3, 2);
    replicas.setRoundTripsMillis(12, 70, 62);
    replicas.faults.add(
        new Fault(
            FaultKind.ONE_WAY_SLOW_LINK, SECOND, 2 * SECOND, 2, 0, extraDelayMillis * MILLISECOND));
    List<String> readPaths = new ArrayList<>();
    try (ScriptedServers servers = new ScriptedServers(new ServerScenario(replicas))) {
      servers.runUntilMillis(2500);
      RespConnection reader = servers.connectTo(0, 0);
      for (long timeMillis = 2900; timeMillis < 3600; timeMillis += 10) {
        servers.runUntilMillis(timeMillis);
        reader.addCommand(
            List.of("CGET", servers.findKey(0)),
            /* tagged= */ true,
            reply -> readPaths.add(reply.getElement(3).getText()));
        reader.flushCommands();
      }
    }

    assertThat(readPaths).startsWith("watermark").endsWith("watermark");
    assertThat(readPaths.contains("quorum")).isEqualTo(usesQuorum);
  }
}
