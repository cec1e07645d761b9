package dev.currant.server.metrics;

import dev.currant.core.api.WaitReason;

/**
 * One wait of a request.
 *
 * @param key empty if the wait was not for one key
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
public record RequestWait(WaitReason reason, byte[] key, long durationNanos) {
  /** Returns the last word of the request's entry in the slow log. */
  public String formatText() {
    return "(waited %d us for %s%s)"
        .formatted(
            durationNanos / 1000,
            reason.getWireName(),
            key.length == 0 ? "" : ": " + PrintableText.formatBytes(key));
  }
}
