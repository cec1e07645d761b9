package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bug 1113: links have an extra delay from 1 s to 3 s. No clock stops. */
final class FasterLinkTest {
  private static final long READ_INTERVAL_MILLIS = 5;

  /** A new measurement takes over 150 ms. */
  private static final long MAX_QUORUM_MILLIS = 30;

  /** A link is its sender's and its receiver's index. Voter 0 has round trips of 12 and 70 ms. */
  @ParameterizedTest
  @CsvSource({"20, 10", "20, 40", "10, 10", "10 20, 10", "01 02, 10", "01 10 02 20, 10"})
  void readsAreLocalAgainAfterOneExchangeWithTheNearestPeer(String links, long extraDelayMillis) {
    Scenario replicas = new Scenario(1, 3, 2);
    for (String link : links.split(" ", -1)) {
      replicas.faults.add(createSlowLink(link, 1000, 2000, extraDelayMillis));
    }
    assertReadsStayLocal(replicas, /* endMillis= */ 3600);
  }

  /** The delays keep changing for 2 s, as on busy hosts, so no new measurement is stable. */
  @Test
  void readsAreLocalAgainWithoutANewMeasurement() {
    Scenario replicas = new Scenario(1, 3, 2);
    replicas.faults.add(createSlowLink("20", 1000, 2000, 10));
    for (long startMillis = 3100; startMillis < 5000; startMillis += 240) {
      replicas.faults.add(createSlowLink("10", startMillis, 120, 4));
      replicas.faults.add(createSlowLink("20", startMillis, 120, 4));
    }
    assertReadsStayLocal(replicas, /* endMillis= */ 5500);
  }

  private static Fault createSlowLink(
      String link, long startMillis, long durationMillis, long extraDelayMillis) {
    return new Fault(
        FaultKind.ONE_WAY_SLOW_LINK,
        startMillis * MILLISECOND,
        durationMillis * MILLISECOND,
        link.charAt(0) - '0',
        link.charAt(1) - '0',
        extraDelayMillis * MILLISECOND);
  }

  private static void assertReadsStayLocal(Scenario replicas, long endMillis) {
    replicas.setRoundTripsMillis(12, 70, 62);
    List<String> readPaths = new ArrayList<>();
    try (ScriptedServers servers = new ScriptedServers(new ServerScenario(replicas))) {
      servers.runUntilMillis(2500);
      RespConnection reader = servers.connectTo(0, 0);
      for (long timeMillis = 2900; timeMillis < endMillis; timeMillis += READ_INTERVAL_MILLIS) {
        servers.runUntilMillis(timeMillis);
        reader.addCommand(
            List.of("CGET", servers.findKey(0)),
            /* tagged= */ true,
            reply -> readPaths.add(reply.getElement(3).getText()));
        reader.flushCommands();
      }
    }

    assertThat(readPaths).startsWith("watermark").endsWith("watermark");
    assertThat(Collections.frequency(readPaths, "quorum") * READ_INTERVAL_MILLIS)
        .isLessThanOrEqualTo(MAX_QUORUM_MILLIS);
  }
}
