package dev.currant.transfer;

import dev.currant.client.CurrantClient;
import dev.currant.client.CurrantException;
import dev.currant.client.Update;
import dev.currant.client.UpdateResult;
import dev.currant.transfer.format.Row;
import dev.currant.transfer.format.RowReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Saves rows whose keys get atomic updates. A plain write of a busy key can be overtaken on every
 * attempt, so each row is an update itself. Its condition makes a repetition harmless. Owned by the
 * importing thread.
 */
final class UpdatedKeyWriter {
  private static final int MAX_WINDOW_ROW_COUNT = 1024;

  private record ConditionalRow(Row row, long maxBlindWriteVersion) {}

  private final CurrantClient client;
  private final CallRetrier retrier;
  private final List<ConditionalRow> window = new ArrayList<>();
  private final List<Row> rejectedRows = new ArrayList<>();
  private long windowBytes;

  UpdatedKeyWriter(CurrantClient client, TransferRuntime runtime) {
    this.client = client;
    this.retrier = new CallRetrier(runtime);
  }

  /** Saves {@code row} unless its key has had a blind write above {@code maxBlindWriteVersion}. */
  void addRow(Row row, long maxBlindWriteVersion) throws IOException, InterruptedException {
    window.add(new ConditionalRow(row, maxBlindWriteVersion));
    windowBytes += row.getSizeBytes();
    if (window.size() >= MAX_WINDOW_ROW_COUNT || windowBytes >= RowReader.MAX_BATCH_BYTES) {
      sendWindow();
    }
  }

  /** Waits for all rows, and returns those whose condition has failed since the last call. */
  List<Row> flushRows() throws IOException, InterruptedException {
    sendWindow();
    List<Row> rows = List.copyOf(rejectedRows);
    rejectedRows.clear();
    return rows;
  }

  private void sendWindow() throws IOException, InterruptedException {
    while (!window.isEmpty()) {
      window.addAll(retrier.retryCall("the write of an updated key", this::attemptRows));
    }
    windowBytes = 0;
  }

  /**
   * Empties the window and returns its failed rows. If all have failed, throws an error instead.
   */
  private List<ConditionalRow> attemptRows() {
    List<CompletableFuture<UpdateResult<Boolean>>> attempts =
        window.stream().map(this::startAttempt).toList();
    List<ConditionalRow> failedRows = new ArrayList<>();
    for (int index = 0; index < window.size(); index++) {
      try {
        if (!retrier.awaitResult(attempts.get(index)).value()) {
          rejectedRows.add(window.get(index).row());
        }
      } catch (CurrantException exception) {
        failedRows.add(window.get(index));
        if (failedRows.size() == window.size()) {
          throw exception;
        }
      }
    }
    window.clear();
    return failedRows;
  }

  private CompletableFuture<UpdateResult<Boolean>> startAttempt(ConditionalRow conditionalRow) {
    Row row = conditionalRow.row();
    return client.updateAsync(
        row.key(),
        Update.storeRow(row.value(), row.attributes(), conditionalRow.maxBlindWriteVersion()),
        ClusterReader.OPTIONS);
  }
}
