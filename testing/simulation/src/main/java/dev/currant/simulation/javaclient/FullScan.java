package dev.currant.simulation.javaclient;

import dev.currant.client.CurrantClient;
import dev.currant.client.ReadResult;
import dev.currant.client.RequestOptions;
import dev.currant.client.ScanPage;
import dev.currant.history.ReadRecord;
import dev.currant.protocol.ReadPath;
import dev.currant.simulation.check.Violation;
import dev.currant.simulation.storage.KeySpace;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;

/** One scan of all keys, which must return each key that exists throughout it exactly once. */
final class FullScan {
  private static final int MAX_ROW_LIMIT = 20;

  private final CurrantClient client;
  private final RecordedSession session;
  private final CallHistory history;
  private final long[] startVersions;
  private final BitSet foundKeys = new BitSet();

  /** {@code session} is the default session of {@code client}. */
  FullScan(CurrantClient client, RecordedSession session) {
    this.client = client;
    this.session = session;
    this.history = session.history();
    this.startVersions = history.copyAcknowledgedVersions();
  }

  /** Continues to the end, or to the first failure. */
  void requestPage(long cursor) {
    long startNanos = history.context.getNowNanos();
    int rowLimit = 1 + history.context.random().nextInt(MAX_ROW_LIMIT);
    session
        .monitor()
        .awaitCall(
            client.scanAsync(cursor, rowLimit, RequestOptions.DEFAULT),
            RequestOptions.DEFAULT,
            CallMonitor.CallKind.SCAN,
            (page, _) -> {
              if (page != null) {
                receivePage(page, startNanos);
              }
            });
  }

  private void receivePage(ScanPage page, long startNanos) {
    for (int index = 0; index < page.keys().size(); index++) {
      int keyIndex = KeySpace.decodeKeyIndex(page.keys().get(index));
      if (foundKeys.get(keyIndex)) {
        throw new Violation("SCAN", "key" + keyIndex + " was returned twice");
      }
      foundKeys.set(keyIndex);
      byte[] value = page.values().get(index);
      long version =
          history.findCommittedVersion(keyIndex, new String(value, StandardCharsets.US_ASCII));
      session.recordRead(
          keyIndex,
          startNanos,
          RequestOptions.DEFAULT,
          ReadRecord.Mode.DYNAMIC,
          new ReadResult(value, version, 1, ReadPath.WATERMARK));
    }
    if (page.nextCursor() != 0) {
      requestPage(page.nextCursor());
      return;
    }
    for (int keyIndex = 0; keyIndex < startVersions.length; keyIndex++) {
      if (!foundKeys.get(keyIndex)
          && startVersions[keyIndex]
              > history.commits.findHighestVersion(keyIndex, commit -> commit.value() == null)) {
        throw new Violation("SCAN", "key" + keyIndex + " is missing");
      }
    }
  }
}
