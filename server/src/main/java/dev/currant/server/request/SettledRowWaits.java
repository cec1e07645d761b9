package dev.currant.server.request;

import dev.currant.core.api.ReplicaReader;
import dev.currant.core.due.VersionSelector;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Row;
import dev.currant.protocol.ErrorCode;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Holds a page back until each of its rows is settled, so that no later read without a token
 * returns an older one. A page of old rows does not wait. Owned by the connection's I/O thread.
 */
final class SettledRowWaits {
  private final Runnable onSuccess;
  private final BiConsumer<ErrorCode, String> onFailure;
  private int unsettledCount;
  private boolean hasFailed;

  SettledRowWaits(Runnable onSuccess, BiConsumer<ErrorCode, String> onFailure) {
    this.onSuccess = onSuccess;
    this.onFailure = onFailure;
  }

  /** Exactly one of the callbacks runs, at once if {@code rows} is empty. */
  void startWaits(ReplicaReader reader, List<Entry> rows, long timeoutNanos) {
    unsettledCount = rows.size() + 1;
    Row versionHolder = new Row();
    for (Entry row : rows) {
      versionHolder.version = row.getVersion();
      reader.awaitSettledRow(
          row.getKey(),
          row.getSlot(),
          versionHolder,
          VersionSelector.NEWEST_VERSION,
          timeoutNanos,
          this::finishWait,
          this::failWait);
    }
    finishWait();
  }

  private void finishWait() {
    if (--unsettledCount == 0) {
      onSuccess.run();
    }
  }

  private void failWait(ErrorCode code, String message) {
    if (!hasFailed) {
      hasFailed = true;
      onFailure.accept(code, message);
    }
  }
}
