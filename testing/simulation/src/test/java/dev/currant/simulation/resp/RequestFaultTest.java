package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.PurgePolicy;
import dev.currant.core.move.SlotMove;
import dev.currant.protocol.ErrorDetails;
import dev.currant.protocol.Slots;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ScheduledMove;
import dev.currant.simulation.scenario.ServerScenario;
import dev.currant.simulation.scenario.TimingModel;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The failures of requests that seeds with servers have found, as scripts. */
final class RequestFaultTest {
  /** Bug 825. The shorter stop gave {@code BUSY}, and the longer one {@code DEADLINE}. */
  @ParameterizedTest
  @ValueSource(longs = {1000, 1500})
  void idleForwardingLinkFailsNoReadAfterAHiddenClockStop(long stopMillis) {
    ServerScenario scenario = new ServerScenario(new Scenario(1, 3, 2));
    scenario.replicas.timingModel = TimingModel.SYMMETRIC_LINKS;
    scenario.secondShardFaults.add(
        new Fault(FaultKind.FREEZE_WITH_STOPPED_CLOCK, 2 * SECOND, stopMillis * MILLISECOND, 0));
    try (ScriptedServers servers = new ScriptedServers(scenario)) {
      servers.runUntilMillis(1000);
      RespConnection forwarder = servers.connectTo(1, 0);
      var _ = servers.sendCommand(forwarder, "SET", servers.findKey(0), "value");
      servers.runUntilMillis(5500);

      CompletableFuture<RespValue> read = servers.sendCommand(forwarder, "GET", servers.findKey(0));
      servers.runUntilMillis(5700);

      assertThat(read.resultNow()).hasToString("value");
    }
  }

  /** Bug 826. The seed decides whether the reboot closes the connection. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void idleLinkReconnectsToARebootedNodeThatWasLoadingAtItsLastProbe(long seed) {
    ServerScenario scenario = new ServerScenario(new Scenario(seed, 1, 1));
    scenario.replicas.faults.add(new Fault(FaultKind.SHUTDOWN, SECOND, SECOND / 2, 0));
    scenario.replicas.faults.add(new Fault(FaultKind.REBOOT, 2 * SECOND, MILLISECOND, 0));
    try (ScriptedServers servers = new ScriptedServers(scenario)) {
      servers.runUntilMillis(1200);
      RespConnection forwarder = servers.connectTo(1, 0);
      CompletableFuture<RespValue> refusedRead =
          servers.sendCommand(forwarder, "GET", servers.findKey(0));
      servers.runUntilMillis(4000);
      assertThat(refusedRead.resultNow().getErrorName()).isEqualTo("UNAVAILABLE");

      CompletableFuture<RespValue> read = servers.sendCommand(forwarder, "GET", servers.findKey(0));
      servers.runUntilMillis(4200);

      assertThat(read.resultNow()).hasToString("nil");
    }
  }

  /** Bug 827. */
  @Test
  void refusedWriteKeepsItsDeadlineBeforeALaterWriteOfItsKey() {
    ServerScenario scenario = new ServerScenario(new Scenario(1, 3, 2));
    scenario.replicas.setRoundTripsMillis(100, 100, 100);
    try (ScriptedServers servers = new ScriptedServers(scenario)) {
      servers.runUntilMillis(2000);
      RespConnection voter = servers.connectTo(0, 0);

      CompletableFuture<RespValue> refusedWrite =
          servers.sendCommand(voter, "CSET", servers.findKey(0), "first", "DEADLINE", "30");
      CompletableFuture<RespValue> laterWrite =
          servers.sendCommand(voter, "SET", servers.findKey(0), "second");
      servers.runUntilMillis(2040);

      assertThat(refusedWrite)
          .isCompletedWithValueMatching(reply -> reply.getErrorName().equals("UNAVAILABLE"));
      servers.runUntilMillis(3000);
      assertThat(laterWrite.resultNow()).hasToString("OK");
    }
  }

  /** Bug 828. */
  @Test
  void cursorFromBeforeAPurgeAndAMoveExpiresWithinTheDefaultDeadline() {
    ServerScenario scenario = createMoveScenario(/* startNanos= */ 8 * SECOND);
    scenario.replicas.setRoundTripsMillis(100, 100, 100);
    scenario.replicas.purgePolicy = new PurgePolicy(true, SECOND);
    try (ScriptedServers servers = new ScriptedServers(scenario)) {
      servers.runUntilMillis(2000);
      RespConnection source = servers.connectTo(0, 0);
      CompletableFuture<RespValue> firstPage = servers.sendCommand(source, "CHANGES", "NOW");
      var _ = servers.sendCommand(source, "CDEL", servers.findKey(0));
      servers.runUntilMillis(12_000);
      assertThat(servers.cluster.getReplicas().getCompletedMoveCount()).isOne();

      CompletableFuture<RespValue> nextPage =
          servers.sendCommand(
              servers.connectTo(1, 0),
              "CHANGES",
              firstPage.resultNow().getElement(0).getText(),
              "CLOCK",
              "1");
      servers.runUntilMillis(13_100);

      assertThat(nextPage.resultNow()).hasToString("ERR " + ErrorDetails.CURSOR_EXPIRED);
    }
  }

  /** Bug 829. The far voter's nearest donor is frozen, so its copy is the last to be complete. */
  @Test
  void destinationWithAnIncompleteCopyOmitsNoReleasedSlotFromItsCount() {
    ServerScenario scenario = createMoveScenario(/* startNanos= */ 2 * SECOND);
    scenario.replicas.setRoundTripsMillis(12, 70, 62);
    scenario.replicas.faults.add(new Fault(FaultKind.FREEZE, 2 * SECOND, 20 * SECOND, 2));
    try (ScriptedServers servers = new ScriptedServers(scenario)) {
      servers.runUntilMillis(1000);
      RespConnection farVoter = servers.connectTo(1, 2);
      var _ = servers.sendCommand(farVoter, "SET", servers.findKey(0), "value");
      long timeMillis = 2000;
      while (servers.cluster.getReplicas().getCompletedMoveCount() == 0 && timeMillis < 20_000) {
        // On an idle shard, the count would wait for a watermark and so learn of the opening.
        var _ = servers.sendCommand(farVoter, "DBSIZE");
        timeMillis += 5;
        servers.runUntilMillis(timeMillis);
      }

      CompletableFuture<RespValue> count = servers.sendCommand(farVoter, "DBSIZE");
      servers.runUntilMillis(timeMillis + 1000);

      assertThat(count.resultNow())
          .hasToString("UNAVAILABLE this node has no copy of some of its slots yet");
    }
  }

  /** Bug 1380. Voter 0 learns only late of voter 1's vote, which has committed the write. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void deleteCountsKeyThatAnEarlierPlainReadReturned(int deleterShardIndex) {
    ServerScenario scenario = new ServerScenario(new Scenario(1, 2, 2));
    scenario.replicas.faults.add(
        new Fault(FaultKind.OVERLOADED_ROW_STORE, 2002 * MILLISECOND, 600 * MILLISECOND, 0));
    try (ScriptedServers servers = new ScriptedServers(scenario)) {
      servers.runUntilMillis(2000);
      String key = servers.findKey(0);
      var _ = servers.sendCommand(servers.connectTo(0, 0), "SET", key, "value");
      servers.runUntilMillis(2200);
      CompletableFuture<RespValue> read = servers.sendCommand(servers.connectTo(0, 1), "GET", key);
      servers.runUntilMillis(2300);
      assertThat(read.resultNow()).hasToString("value");

      CompletableFuture<RespValue> count =
          servers.sendCommand(servers.connectTo(deleterShardIndex, 0), "DEL", key);
      servers.runUntilMillis(3400);

      assertThat(count.resultNow()).hasToString("1");
    }
  }

  @Test
  void forwardedDeleteCountsRowThatItsConnectionReadBeforeTheDueTime() {
    Scenario replicas = new Scenario(1, 3, 2);
    replicas.setRoundTripsMillis(12, 70, 62);
    try (ScriptedServers servers = new ScriptedServers(new ServerScenario(replicas))) {
      long nowMillis = 3000;
      servers.runUntilMillis(2800);
      String key = servers.findKey(0);
      RespConnection connection = servers.connectTo(1, 0);
      // The tombstone is the older row that a read without a token may return.
      var _ = servers.sendCommand(connection, "GET", key);
      var _ = servers.sendCommand(connection, "DEL", key);
      servers.runUntilMillis(nowMillis);
      CompletableFuture<RespValue> write =
          servers.sendCommand(servers.connectTo(0, 0), "SET", key, "value");
      CompletableFuture<RespValue> read;
      do {
        read = servers.sendCommand(connection, "CGET", key, "CONFIDENCE", "0");
        nowMillis += 2;
        servers.runUntilMillis(nowMillis);
      } while (!read.resultNow().toString().contains("value") && !write.isDone());
      assertThat(write).isNotDone();

      CompletableFuture<RespValue> count = servers.sendCommand(connection, "DEL", key);
      servers.runUntilMillis(4000);

      assertThat(count.resultNow()).hasToString("1");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void plainReadIsNotOlderThanAnEarlierPageOfChanges(int readerShardIndex) {
    Scenario replicas = new Scenario(1, 3, 2);
    replicas.setRoundTripsMillis(12, 70, 62);
    try (ScriptedServers servers = new ScriptedServers(new ServerScenario(replicas))) {
      servers.runUntilMillis(2000);
      String key = servers.findKey(0);
      RespConnection feed = servers.connectTo(readerShardIndex, 0);
      RespConnection farReader = servers.connectTo(0, 2);
      CompletableFuture<RespValue> page = servers.sendCommand(feed, "CHANGES", "NOW");
      var _ = servers.sendCommand(farReader, "GET", key);
      long nowMillis = 2200;
      servers.runUntilMillis(nowMillis);
      var _ = servers.sendCommand(servers.connectTo(0, 0), "SET", key, "value");
      while (!(page.isDone() && page.resultNow().toString().contains("value"))) {
        if (page.isDone()) {
          page = servers.sendCommand(feed, "CHANGES", page.resultNow().getElement(0).getText());
        }
        assertThat(++nowMillis).isLessThan(3000);
        servers.runUntilMillis(nowMillis);
      }

      CompletableFuture<RespValue> read = servers.sendCommand(farReader, "GET", key);
      servers.runUntilMillis(4000);

      assertThat(read.resultNow()).hasToString("value");
    }
  }

  /** Bug 951. Voter 0 learns only late of voter 1's vote, which has committed the write. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void changesAreNotOlderThanAnEarlierPlainRead(int readerShardIndex) {
    ServerScenario scenario = new ServerScenario(new Scenario(1, 2, 2));
    scenario.replicas.faults.add(
        new Fault(FaultKind.OVERLOADED_ROW_STORE, 2002 * MILLISECOND, 600 * MILLISECOND, 0));
    try (ScriptedServers servers = new ScriptedServers(scenario)) {
      servers.runUntilMillis(1000);
      String key = servers.findKey(0);
      RespConnection reader = servers.connectTo(readerShardIndex, 0);
      CompletableFuture<RespValue> firstPage = servers.sendCommand(reader, "CHANGES", "NOW");
      servers.runUntilMillis(1500);
      CompletableFuture<RespValue> secondPage =
          servers.sendCommand(reader, "CHANGES", firstPage.resultNow().getElement(0).getText());
      RespConnection writer = servers.connectTo(0, 0);
      var _ = servers.sendCommand(writer, "SET", key, "older");
      servers.runUntilMillis(2000);
      var _ = servers.sendCommand(writer, "SET", key, "newer");
      servers.runUntilMillis(2200);
      CompletableFuture<RespValue> read = servers.sendCommand(servers.connectTo(0, 1), "GET", key);
      servers.runUntilMillis(2300);
      assertThat(read.resultNow()).hasToString("newer");

      CompletableFuture<RespValue> page =
          servers.sendCommand(reader, "CHANGES", secondPage.resultNow().getElement(0).getText());
      servers.runUntilMillis(3200);

      assertThat(page.resultNow().toString()).contains("newer");
    }
  }

  /** Bug 830. */
  @ParameterizedTest
  @CsvSource({"3000", "6000"})
  void plainReadWaitsForNoStartHoldThatHasEnded(long readMillis) {
    ServerScenario scenario = new ServerScenario(new Scenario(1, 3, 2));
    scenario.replicas.ackHold = AckHold.OFF;
    scenario.replicas.addReadReplica(0);
    scenario.replicas.faults.add(new Fault(FaultKind.CRASH, 2 * SECOND, MILLISECOND, 0));
    try (ScriptedServers servers = new ScriptedServers(scenario)) {
      servers.runUntilMillis(1000);
      RespConnection voter = servers.connectTo(0, 1);
      for (long timeMillis = 2000; timeMillis < 2500; timeMillis += 10) {
        servers.runUntilMillis(timeMillis);
        var _ = servers.sendCommand(voter, "SET", servers.findKey(0), "earlier");
      }
      servers.runUntilMillis(readMillis - 100);
      CompletableFuture<RespValue> write =
          servers.sendCommand(voter, "SET", servers.findKey(0), "value");
      servers.runUntilMillis(readMillis);
      assertThat(write.resultNow()).hasToString("OK");

      CompletableFuture<RespValue> read =
          servers.sendCommand(servers.connectTo(0, 2), "GET", servers.findKey(0));
      servers.runUntilMillis(readMillis + 300);

      assertThat(read.resultNow()).hasToString("value");
    }
  }

  private static ServerScenario createMoveScenario(long startNanos) {
    ServerScenario scenario = new ServerScenario(new Scenario(1, 3, 2));
    scenario.layout = ServerScenario.Layout.ADDED_SHARD;
    BitSet slots = new BitSet();
    slots.set(0, Slots.SLOT_COUNT);
    scenario.replicas.moves.add(new ScheduledMove(startNanos, new SlotMove(2, 0, 1, slots)));
    return scenario;
  }
}
