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

  private final RecordedSession session;
  private final CallHistory history;
  private final ClientMachine machine;
  private final BulkWriter writer;

  /** By row index. */
  private final List<Write> rows = new ArrayList<>();

  private final int rowCount;
  private int finishedRowCount;

  /** {@code session} is the default session of {@code client}. */
  BulkLoad(CurrantClient client, RecordedSession session, ClientMachine machine, int rowCount) {
    this.session = session;
    this.history = session.history();
    this.machine = machine;
    this.rowCount = rowCount;
    this.writer =
        client.createBulkWriter(
            (rowIndex, _, _, error) -> recordFailure(rows.get((int) rowIndex), error));
  }

  /** Does what needs no wait, and schedules the rest. */
  void continueLoad() {
    try {
      while (!machine.isPaused() && rows.size() < rowCount) {
        Write row =
            history.drawWrite(
                session.sessionId(),
                history.context.random().nextInt(history.scenario.keyCount),
                /* isDelete= */ false);
        writer.writeRow(history.getKey(row.keyIndex), row.encodeValue());
        history.startWrite(row);
        rows.add(row);
      }
      if (!machine.isPaused()) {
        writer.flushRows();
      }
    } catch (InterruptedException _) {
      // The call would have blocked, and has added no row.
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
    return finishedRowCount == rowCount;
  }

  private void recordFailure(Write row, CurrantException error) {
    history.finishWrite(row, RecordedSession.getOutcome(error), /* version= */ 0);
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
