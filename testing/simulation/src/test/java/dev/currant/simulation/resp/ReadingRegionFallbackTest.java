package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A session reads a key twice in a reading region that is cut off, and passes its token on. */
final class ReadingRegionFallbackTest {
  private static final long CUT_START_MILLIS = 5000;

  @Test
  void sessionContinuesAfterARowFromLongBeforeTheCut() {
    assertThat(readTwiceInCut(/* writeLeadMillis= */ 300).getElement(0).getText())
        .isEqualTo("value");
  }

  /** An expected failure: see journal/bug-1322-reading-region-fails-its-own-token.md. */
  @Test
  void knownIssueSessionFailsAfterARowFromJustBeforeTheCut() {
    // The row must reach the region, with less than a heartbeat to spare.
    assertThat(
            LongStream.rangeClosed(16, 32)
                .mapToObj(ReadingRegionFallbackTest::readTwiceInCut)
                .filter(RespValue::isError)
                .findFirst()
                .map(RespValue::getErrorName))
        .contains("DEADLINE");
  }

  /** Returns the second reply. */
  private static RespValue readTwiceInCut(long writeLeadMillis) {
    Scenario replicas = new Scenario(1, 3, 2);
    replicas.setRoundTripsMillis(12, 70, 62);
    int nodeIndex =
        replicas.addReadingRegion(
            new long[] {40 * MILLISECOND, 42 * MILLISECOND, 70 * MILLISECOND});
    replicas.faults.add(
        new Fault(
            FaultKind.PARTITION, CUT_START_MILLIS * MILLISECOND, 5 * SECOND, 0, 0, 1 << nodeIndex));
    try (ScriptedServers servers = new ScriptedServers(new ServerScenario(replicas))) {
      servers.runUntilMillis(3000);
      String key = servers.findKey(0);
      RespConnection writer = servers.connectTo(0, 0);
      servers.runUntilMillis(CUT_START_MILLIS - writeLeadMillis);
      var _ = servers.sendCommand(writer, "SET", key, "value");
      servers.runUntilMillis(CUT_START_MILLIS + 1000);

      CompletableFuture<RespValue> first =
          servers.sendCommand(servers.connectTo(0, nodeIndex), "CGET", key, "FALLBACK", "5");
      servers.runUntilMillis(CUT_START_MILLIS + 1100);
      String token = first.resultNow().elements().getLast().getText();
      CompletableFuture<RespValue> second =
          servers.sendCommand(
              servers.connectTo(0, nodeIndex), "CGET", key, "FALLBACK", "5", "SESSION", token);
      servers.runUntilMillis(CUT_START_MILLIS + 2500);
      return second.resultNow();
    }
  }
}
