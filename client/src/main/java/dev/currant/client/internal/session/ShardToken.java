package dev.currant.client.internal.session;

import dev.currant.client.internal.cache.VersionTracker;
import dev.currant.protocol.SessionToken;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What one session has seen of one shard. With a {@link VersionTracker}, only the session's floor
 * is kept here. Owned by the shard's I/O thread; other threads may call only {@link #mergeInto} and
 * {@link #getHighestClock}, so only changes and the former take the lock.
 */
public final class ShardToken {
  private final SessionToken token;
  private final ShardState shard;

  /** The tracked replies of this session. Another session's token may be unusable in a cut. */
  private final SessionToken trackedToken;

  private volatile boolean hasCacheHits;
  private volatile long highestClock;
  private byte[] lastMergedText = new byte[0];
  private byte @Nullable [] mergedImportText;
  private byte @Nullable [] encodedText;

  ShardToken(SessionToken emptyToken, ShardState shard) {
    this.token = emptyToken;
    this.trackedToken = emptyToken.copyToken();
    this.shard = shard;
  }

  /** Merges a token in text form. A repeat of the previous text costs only a comparison. */
  public void mergeText(byte[] buffer, int start, int end) {
    if (end > start
        && Arrays.equals(buffer, start, end, lastMergedText, 0, lastMergedText.length)) {
      return;
    }
    synchronized (this) {
      token.mergeText(buffer, start, end - start);
    }
    highestClock = token.getHighestClock();
    if (lastMergedText.length != end - start) {
      lastMergedText = new byte[end - start];
    }
    System.arraycopy(buffer, start, lastMergedText, 0, end - start);
    encodedText = null;
  }

  /** Passes a reply's token to {@link VersionTracker#recordToken}, and returns its result. */
  public boolean trackToken(SessionToken replyToken, long nowNanos) {
    synchronized (this) {
      trackedToken.mergeToken(replyToken);
    }
    VersionTracker tracker = shard.tracker;
    return tracker != null && tracker.recordToken(replyToken, token, nowNanos);
  }

  /** Makes {@link #mergeInto} cover the rows that other sessions have cached. Thread-safe. */
  public void recordCacheHit() {
    if (!hasCacheHits) {
      hasCacheHits = true;
    }
  }

  long getHighestClock() {
    return highestClock;
  }

  /**
   * Returns the text form, after merging the session's imported token if that has changed.
   *
   * @param checksVersions whether the request checks its keys' recent versions by itself
   */
  byte[] encodeText(byte @Nullable [] importText, boolean checksVersions) {
    if (importText != null && !Arrays.equals(importText, mergedImportText)) {
      mergeText(importText, 0, importText.length);
      mergedImportText = importText;
    }
    VersionTracker tracker = shard.tracker;
    if (tracker != null) {
      SessionToken requestToken = token.copyToken();
      if (checksVersions) {
        tracker.mergeAgedTokenInto(requestToken);
      } else {
        tracker.mergeCurrentTokenInto(requestToken);
      }
      return requestToken.encodeText();
    }
    if (encodedText == null) {
      encodedText = token.encodeText();
    }
    return encodedText;
  }

  public synchronized void mergeInto(SessionToken target) {
    target.mergeToken(token);
    target.mergeToken(trackedToken);
    VersionTracker tracker = shard.tracker;
    if (tracker != null && hasCacheHits) {
      tracker.mergeCurrentTokenInto(target);
    }
  }
}
