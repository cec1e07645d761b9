package dev.currant.server.command;

import dev.currant.protocol.SessionToken;
import dev.currant.server.io.PendingReply;
import dev.currant.server.io.ReplyQueue;
import dev.currant.server.request.ForwardedVersions;
import dev.currant.server.request.ReadRequest;
import dev.currant.server.request.RequestSettings;
import dev.currant.server.request.WriteRequest;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the part of a connection's token that its forwarded reads must carry. One copy waits a
 * link delay for a fresh clock of another, so recent results count by their {@link
 * ForwardedVersions} instead. Owned by the connection's I/O thread.
 */
final class AgedClock {
  /** A read uses a sample that is one to three intervals old. */
  private static final long SAMPLE_INTERVAL_NANOS = ForwardedVersions.RETENTION_NANOS / 4;

  private final SessionToken token;

  /** Covers imported tokens, scans, and all else that has no record by key. */
  private final SeenClock unrecordedClock;

  private long olderClock;
  private long olderSampleNanos;
  private long newerClock;
  private long newerSampleNanos;

  AgedClock(SessionToken token, ReplyQueue replies, long nowNanos) {
    this.token = token;
    this.unrecordedClock = new SeenClock(token, replies);
    this.olderSampleNanos = nowNanos;
    this.newerSampleNanos = nowNanos;
  }

  /** Sets {@link RequestSettings#agedClock} of an untagged read without {@code SESSION}. */
  void prepareRead(RequestSettings settings) {
    long nowNanos = settings.arrivalNanos;
    long sampleAgeNanos = nowNanos - newerSampleNanos;
    if (sampleAgeNanos >= SAMPLE_INTERVAL_NANOS) {
      boolean wasIdle = sampleAgeNanos >= 2 * SAMPLE_INTERVAL_NANOS;
      olderClock = wasIdle ? token.getHighestClock() : newerClock;
      olderSampleNanos = wasIdle ? nowNanos : newerSampleNanos;
      newerClock = token.getHighestClock();
      newerSampleNanos = nowNanos;
    }
    settings.agedClock = Math.max(olderClock, unrecordedClock.getClock());
    settings.agedSampleNanos = olderSampleNanos;
  }

  /** Records an untagged command. {@code reply} is null if it has ended already. */
  void recordCommand(RequestSettings settings, @Nullable PendingReply reply) {
    boolean isKeyRequest = reply instanceof ReadRequest || reply instanceof WriteRequest;
    if (settings.explicitToken
        || (reply != null && !(isKeyRequest && settings.recordsForwardedVersions()))) {
      unrecordedClock.recordCommand(reply);
    }
  }

  void observeReply(PendingReply reply) {
    unrecordedClock.observeReply(reply);
  }
}
