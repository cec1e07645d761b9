package dev.currant.simulation.javaclient;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.history.WriteRecord;
import dev.currant.simulation.check.Violation;
import dev.currant.simulation.scenario.Scenario;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks the client's promises about the order of writes, against the versions that the replicas
 * committed.
 */
final class WriteOrderCheck {
  /** How far the coordinator of another process's write may lag behind the shard's clock. */
  private static final long MAX_CLOCK_LAG_NANOS = 20 * MILLISECOND;

  private WriteOrderCheck() {}

  /** {@code writes} are the finished writes of one key, in the order of their calls. */
  static void checkWrites(List<Write> writes, Scenario scenario) {
    long maxLagNanos = MAX_CLOCK_LAG_NANOS + findLagAfterClockStop(scenario);
    List<Write> committedWrites = writes.stream().filter(write -> write.version != 0).toList();
    Map<Integer, Write> lastWritesBySession = new HashMap<>();
    for (Write write : committedWrites) {
      if (write.outcome == WriteRecord.Outcome.REJECTED) {
        throw new Violation("REFUSED_WRITE", "it was committed: " + write);
      }
      Write previous = lastWritesBySession.put(write.sessionId, write);
      if (previous != null && previous.version >= write.version) {
        throw new Violation("CALL_ORDER", previous + "\n    replaced " + write);
      }
      if (scenario.isWithinTimingAssumption()
          && write.outcome == WriteRecord.Outcome.UNKNOWN
          && !write.cancelled) {
        committedWrites.forEach(other -> checkUnknownWrite(write, other, maxLagNanos));
      }
    }
  }

  /** After a hidden stop, the voters follow each other's clocks one link delay behind. */
  private static long findLagAfterClockStop(Scenario scenario) {
    return scenario.stopsNodeClock()
        ? Arrays.stream(scenario.delayNanos).flatMapToLong(Arrays::stream).max().orElseThrow()
        : 0;
  }

  /** The client reports {@code UNKNOWN} only once the write can no longer get a version. */
  private static void checkUnknownWrite(Write unknown, Write other, long maxLagNanos) {
    if (other.sentNanos > unknown.receivedNanos && other.version < unknown.version - maxLagNanos) {
      throw new Violation("UNKNOWN_WRITE_ORDER", unknown + "\n    replaced " + other);
    }
  }
}
