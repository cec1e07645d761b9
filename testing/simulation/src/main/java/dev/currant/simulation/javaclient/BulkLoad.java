package dev.currant.simulation.javaclient;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.client.BulkWriter;
import dev.currant.client.CurrantClient;
import dev.currant.client.CurrantException;
import dev.currant.history.WriteRecord;
import dev.currant.simulation.check.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Sends some rows through a {@link BulkWriter}, and checks that each is committed or reported. */
final class BulkLoad {
  private static final long MAX_POLL_INTERVAL_NANOS = 10 * MILLISECOND;

  private static final class ListenerException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final RecordedSession session;
  private final CallHistory history;
  private final ClientMachine machine;
  private final BulkWriter writer;

  /** By row index. */
  private final List<Write> rows = new ArrayList<>();

  /** The rows that the application has yet to add, apart from those that its listener adds. */
  private int remainingRowCount;

  private int finishedRowCount;

  /** {@code session} is the default session of {@code client}. */
  BulkLoad(CurrantClient client, RecordedSession session, ClientMachine machine, int rowCount) {
    this.session = session;
    this.history = session.history();
    this.machine = machine;
    this.remainingRowCount = rowCount;
    this.writer =
        client.createBulkWriter(
            (rowIndex, _, _, error) -> recordFailure(rows.get((int) rowIndex), error));
  }

  /** Does what needs no wait, and schedules the rest. */
  void continueLoad() {
    if (!hasTraffic()) {
      remainingRowCount = 0;
    }
    if (!machine.isPaused()) {
      while (remainingRowCount > 0
          && tryAddRow(history.context.random().nextInt(history.scenario.keyCount))) {
        remainingRowCount--;
      }
      try {
        writer.flushRows();
      } catch (InterruptedException | ListenerException _) {
        // The next call continues the flush.
      }
    }
    while (finishedRowCount < writer.getFirstUnfinishedRowIndex()) {
      recordCommit(rows.get(finishedRowCount++));
    }
    if (!isFinished()) {
      session.monitor().recordBulkWrite();
      history
          .context
          .events()
          .scheduleAfter(1 + history.context.drawUpTo(MAX_POLL_INTERVAL_NANOS), this::continueLoad);
    }
  }

  boolean isFinished() {
    return remainingRowCount == 0 && finishedRowCount == rows.size();
  }

  private boolean hasTraffic() {
    return history.context.getNowNanos() < history.cluster.getScenario().trafficEndNanos;
  }

  private boolean tryAddRow(int keyIndex) {
    Write row = history.drawWrite(session.sessionId(), keyIndex, /* isDelete= */ false);
    try {
      writer.writeRow(history.getKey(keyIndex), row.encodeValue());
    } catch (InterruptedException | CurrantException _) {
      // The call would have blocked, or is a listener's on a closed client.
      return false;
    } catch (ListenerException _) {
      // The row has been added all the same.
    }
    history.startWrite(row);
    rows.add(row);
    return true;
  }

  private void recordFailure(Write row, CurrantException error) {
    history.finishWrite(row, RecordedSession.getOutcome(error), /* version= */ 0);
    if (hasTraffic() && history.context.drawBoolean(0.3)) {
      var _ = tryAddRow(row.keyIndex);
    }
    if (history.context.drawBoolean(0.3)) {
      throw new ListenerException();
    }
  }

  private void recordCommit(Write row) {
    if (row.outcome != null) {
      return;
    }
    long version = history.findCommittedVersion(row.keyIndex, Objects.requireNonNull(row.value));
    if (version == 0) {
      throw new Violation("BULK_ROWS", "neither committed nor reported: " + row);
    }
    history.finishWrite(row, WriteRecord.Outcome.ACKNOWLEDGED, version);
  }
}
