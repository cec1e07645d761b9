package dev.currant.server.request;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.ReplicaReader;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Entry;
import dev.currant.protocol.ErrorCode;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Replaces each row of a page that may have expired by what a read of its key returns. Owned by the
 * connection's I/O thread.
 */
final class OverdueRowReads {
  private final List<Entry> rows;
  private final Runnable onSuccess;
  private final BiConsumer<ErrorCode, String> onFailure;
  private int unfinishedCount;
  private boolean hasFailed;

  OverdueRowReads(List<Entry> rows, Runnable onSuccess, BiConsumer<ErrorCode, String> onFailure) {
    this.rows = rows;
    this.onSuccess = onSuccess;
    this.onFailure = onFailure;
  }

  /** Exactly one of the callbacks runs, at once if no row is overdue. */
  void startReads(ReplicaReader reader, RequestOptions options) {
    options.renewsErrorBudget = false;
    options.confidence = Math.ceil(options.confidence);
    for (int index = 0; index < rows.size(); index++) {
      Entry row = rows.get(index);
      if (reader.mayHaveExpired(row, options)) {
        unfinishedCount++;
        reader.readAsync(row.getKey(), row.getSlot(), options, createCallback(index));
      }
    }
    if (unfinishedCount == 0) {
      onSuccess.run();
    }
  }

  private RequestCallback<ReadResult> createCallback(int index) {
    return new RequestCallback<>() {
      @Override
      public void onSuccess(ReadResult result) {
        rows.set(index, result.row.toEntry(rows.get(index).getKey()));
        if (--unfinishedCount == 0) {
          onSuccess.run();
        }
      }

      @Override
      public void onFailure(ErrorCode code, String message) {
        if (!hasFailed) {
          hasFailed = true;
          onFailure.accept(code, message);
        }
      }
    };
  }
}
