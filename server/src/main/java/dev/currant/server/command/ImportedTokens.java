package dev.currant.server.command;

import dev.currant.protocol.SessionToken;
import dev.currant.server.io.PendingReply;
import dev.currant.server.request.ReadRequest;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Adds the {@code SESSION} tokens of a connection's untagged commands to its session, and removes
 * those of commands that had no effect. A token applies from its command's arrival, because later
 * commands overlap with that one. Owned by the connection's I/O thread.
 */
final class ImportedTokens {
  /** Bounds the work for each command, however long the pipeline is. */
  private static final int MAX_MERGES_PER_FAILURE = 64;

  private record PendingImport(ReadRequest read, SessionToken token) {}

  private final SessionToken sessionToken;

  /** The session's token without the imports of {@link #commandToken} and the pending reads. */
  private final SessionToken confirmedToken;

  private final SessionToken commandToken;

  /** In the order of their replies. */
  private final ArrayDeque<PendingImport> pendingImports = new ArrayDeque<>(1);

  /** The failed commands whose tokens are still part of {@link #sessionToken}. */
  private int failureCount;

  ImportedTokens(SessionToken sessionToken) {
    this.sessionToken = sessionToken;
    this.confirmedToken = sessionToken.copyToken();
    this.commandToken = sessionToken.copyToken();
    commandToken.clearClocks();
    sessionToken.mirrorMergesTo(confirmedToken);
  }

  /** Imports a token of the current command. Throws as {@link SessionToken#mergeText} does. */
  void importText(byte[] buffer, int offset, int length) {
    commandToken.mergeText(buffer, offset, length);
    sessionToken.mergeWithoutMirroring(commandToken);
  }

  /**
   * Ends a command with {@code SESSION}. A write keeps its token even if it fails, since it may
   * still apply.
   *
   * @param reply null if the command has ended already
   */
  void endCommand(boolean isRefused, @Nullable PendingReply reply) {
    if (isRefused) {
      failureCount++;
    } else if (reply instanceof ReadRequest read) {
      pendingImports.add(new PendingImport(read, commandToken.copyToken()));
    } else {
      confirmedToken.mergeToken(commandToken);
    }
    commandToken.clearClocks();
    removeFailedImports();
  }

  void observeReply(PendingReply reply) {
    PendingImport oldest = pendingImports.peek();
    if (oldest != null && oldest.read().equals(reply)) {
      pendingImports.remove();
      if (oldest.read().hasAnswer()) {
        confirmedToken.mergeToken(oldest.token());
      } else {
        failureCount++;
      }
      removeFailedImports();
    }
  }

  private void removeFailedImports() {
    if (failureCount * MAX_MERGES_PER_FAILURE > pendingImports.size()) {
      failureCount = 0;
      sessionToken.clearClocks();
      sessionToken.mergeWithoutMirroring(confirmedToken);
      sessionToken.mergeWithoutMirroring(commandToken);
      pendingImports.forEach(pending -> sessionToken.mergeWithoutMirroring(pending.token()));
    }
  }
}
