package dev.currant.simulation;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.history.HistoryChecker;
import dev.currant.history.OperationBuffer;
import dev.currant.history.Promise;
import dev.currant.history.ReadRecord;
import dev.currant.history.WriteRecord;
import dev.currant.simulation.check.AvailabilityCheck;
import dev.currant.simulation.check.DiskCopyCheck;
import dev.currant.simulation.client.Clients;
import dev.currant.simulation.client.Workload;
import dev.currant.simulation.node.Cluster;
import dev.currant.simulation.node.Shard;
import dev.currant.simulation.runtime.EventQueue;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.runtime.Trace;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.TrafficPhase;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** See journal/bug-81-stale-reads-in-a-distributed-run.md. */
class CheckerClockErrorTest {
  /** The sum of two load processes' error bounds. */
  private static final long ERROR_NANOS = 3 * MILLISECOND;

  @Test
  void earliestPossibleReceiptsMakeCurrentReadsSeemStale() {
    OperationBuffer history = recordHistory();

    assertThat(breaksCertainReads(history, 0, 0)).as("with true times").isFalse();
    assertThat(breaksCertainReads(history, ERROR_NANOS, 0)).as("in doubt").isTrue();
    assertThat(breaksCertainReads(history, ERROR_NANOS, 2 * ERROR_NANOS))
        .as("beyond doubt")
        .isFalse();
  }

  private static OperationBuffer recordHistory() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(12, 70, 62);
    // A held write is visible everywhere well before its acknowledgement.
    scenario.ackHold = AckHold.OFF;
    scenario.confidences = List.of(1.0);
    scenario.trafficPhases.add(new TrafficPhase(2 * SECOND, 3 * SECOND, 5000, 200, 0, 2, 0, 0, 0));
    EventQueue events = new EventQueue();
    SimulationContext context =
        new SimulationContext(events, new SplittableRandom(1), new Trace(events, null));
    Shard shard = new Cluster(context, scenario).getShard(0);
    Clients clients = new Clients(shard, new DiskCopyCheck(shard), new AvailabilityCheck(shard));
    new Workload(shard, clients).scheduleTraffic();
    events.runUntil(5 * SECOND);
    return clients.getHistory();
  }

  private static boolean breaksCertainReads(
      OperationBuffer history, long shiftNanos, long receiptErrorNanos) {
    OperationBuffer shifted = new OperationBuffer();
    for (int index = 0; index < history.getOperationCount(); index++) {
      switch (history.getOperation(index)) {
        case ReadRecord read -> shifted.addRead(read);
        case WriteRecord write ->
            shifted.addWrite(
                new WriteRecord(
                    write.sentNanos() - shiftNanos,
                    write.receivedNanos() - shiftNanos,
                    write.keyIndex(),
                    write.sessionId(),
                    write.writeId(),
                    write.isDelete(),
                    write.outcome(),
                    write.version(),
                    receiptErrorNanos));
      }
    }
    HistoryChecker checker = new HistoryChecker(_ -> false);
    checker.addOperations(shifted);
    return checker.finishCheck(0).findBrokenVerdicts().stream()
        .anyMatch(verdict -> verdict.promise() == Promise.CERTAIN_READS);
  }
}
