package dev.currant.protocol;

import java.util.OptionalLong;

/**
 * A serving node's reply to {@code HEALTH}.
 *
 * @param shardClock present if the command named the cluster
 */
public record HealthReply(boolean degraded, OptionalLong shardClock) {
  private static final String DEGRADED = "DEGRADED";

  /**
   * Parses the result of {@link #formatText}.
   *
   * @throws NumberFormatException if the clock is malformed
   */
  public static HealthReply parseText(String text) {
    int clockIndex = text.indexOf(' ') + 1;
    return new HealthReply(
        text.startsWith(DEGRADED),
        clockIndex == 0
            ? OptionalLong.empty()
            : OptionalLong.of(Long.parseLong(text, clockIndex, text.length(), 10)));
  }

  public String formatText() {
    String state = degraded ? DEGRADED : "READY";
    return shardClock.isEmpty() ? state : state + " " + shardClock.getAsLong();
  }
}
