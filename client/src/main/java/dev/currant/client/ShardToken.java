package dev.currant.client;

import dev.currant.protocol.SessionToken;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What one session has seen of one shard. Owned by the shard's I/O thread; other threads may call
 * only {@link #mergeInto}, so only changes and that method take the lock.
 */
final class ShardToken {
  private final SessionToken token;
  private byte[] lastMergedText = new byte[0];
  private byte @Nullable [] mergedImportText;
  private byte @Nullable [] encodedText;

  ShardToken(SessionToken emptyToken) {
    token = emptyToken;
  }

  /** Merges a token in text form. A repeat of the previous text costs only a comparison. */
  void mergeText(byte[] buffer, int start, int end) {
    if (end > start
        && Arrays.equals(buffer, start, end, lastMergedText, 0, lastMergedText.length)) {
      return;
    }
    synchronized (this) {
      token.mergeText(buffer, start, end - start);
    }
    if (lastMergedText.length != end - start) {
      lastMergedText = new byte[end - start];
    }
    System.arraycopy(buffer, start, lastMergedText, 0, end - start);
    encodedText = null;
  }

  /** Returns the text form, after merging the session's imported token if that has changed. */
  byte[] encodeText(byte @Nullable [] importText) {
    if (importText != null && !Arrays.equals(importText, mergedImportText)) {
      mergeText(importText, 0, importText.length);
      mergedImportText = importText;
    }
    if (encodedText == null) {
      encodedText = token.encodeText();
    }
    return encodedText;
  }

  synchronized void mergeInto(SessionToken target) {
    target.mergeToken(token);
  }
}
