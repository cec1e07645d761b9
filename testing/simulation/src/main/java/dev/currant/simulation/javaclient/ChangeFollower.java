package dev.currant.simulation.javaclient;

import dev.currant.client.Change;
import dev.currant.client.ChangePage;
import dev.currant.client.CurrantClient;
import dev.currant.client.CurrantException;
import dev.currant.client.RequestOptions;
import dev.currant.protocol.ChangeCursor;
import dev.currant.simulation.check.Violation;
import dev.currant.simulation.storage.KeySpace;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Follows the changes feed, and checks that each pass covers the writes that were acknowledged
 * before it.
 */
final class ChangeFollower {
  private static final long NOT_SUBSCRIBED = Long.MAX_VALUE;

  private final CallHistory history;
  private final long[] receivedVersions;
  private String cursor = ChangeCursor.NOW;

  /** The feed must have every row that was first installed after this time. */
  private long subscribedNanos = NOT_SUBSCRIBED;

  /** Null between passes. */
  private long @Nullable [] expectedVersions;

  private boolean awaitsPage;

  ChangeFollower(CallHistory history) {
    this.history = history;
    this.receivedVersions = new long[history.scenario.keyCount];
  }

  /** Continues to the end of a pass, or to the first failure. */
  void continuePass(CurrantClient client, CallMonitor monitor) {
    if (awaitsPage) {
      return;
    }
    awaitsPage = true;
    expectedVersions =
        Objects.requireNonNullElseGet(expectedVersions, history::copyAcknowledgedVersions);
    int rowLimit = history.context.drawBoolean(0.5) ? 2 : 100;
    monitor.awaitCall(
        client.readChangesAsync(cursor, rowLimit, RequestOptions.DEFAULT),
        RequestOptions.DEFAULT,
        CallMonitor.CallKind.CHANGES,
        (page, failure) -> {
          awaitsPage = false;
          if (failure instanceof CurrantException.InvalidRequestException) {
            if (!history.cluster.getScenario().mayExpireCursors()) {
              throw new Violation("CHANGES", "no purge or retention explains " + failure);
            }
            cursor = ChangeCursor.NOW;
            subscribedNanos = NOT_SUBSCRIBED;
          } else if (page != null) {
            receivePage(page);
            if (!page.caughtUp()) {
              continuePass(client, monitor);
            }
          }
        });
  }

  private void receivePage(ChangePage page) {
    cursor = page.nextCursor();
    for (Change change : page.changes()) {
      int keyIndex = KeySpace.decodeKeyIndex(change.key());
      receivedVersions[keyIndex] = Math.max(receivedVersions[keyIndex], change.version());
    }
    if (page.caughtUp()) {
      checkPass(Objects.requireNonNull(expectedVersions));
      expectedVersions = null;
      subscribedNanos = Math.min(subscribedNanos, history.context.getNowNanos());
    }
  }

  private void checkPass(long[] versions) {
    for (int keyIndex = 0; keyIndex < versions.length; keyIndex++) {
      long version = versions[keyIndex];
      if (receivedVersions[keyIndex]
          < history.commits.findHighestVersion(
              keyIndex,
              commit -> commit.version() == version && commit.installedNanos() > subscribedNanos)) {
        throw new Violation(
            "CHANGES", "a pass has missed version %x of key%d".formatted(version, keyIndex));
      }
    }
  }
}
