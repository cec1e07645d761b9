package dev.currant.protocol;

import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * A serving node's reply to {@code HEALTH}.
 *
 * @param shardClock present if the command named the cluster
 * @param topologyVersion present if it also gave its own
 * @param moving whether the shard has a slot move; reported only with {@code topologyVersion}
 * @param coldCache whether the node is {@code DEGRADED} only because its row cache is filling;
 *     reported only to a tagged command without a topology version, as from another node
 */
public record HealthReply(
    HealthState state,
    OptionalLong shardClock,
    OptionalLong topologyVersion,
    boolean moving,
    boolean coldCache) {
  /** The tag of the unrequested reply that gives a later version to a client that sent its own. */
  public static final long VERSION_NOTICE_TAG = (1L << Integer.SIZE) + 1;

  private static final String MOVING_SUFFIX = " MOVING";
  private static final String COLD_CACHE_FIELD = " cache=cold";
  private static final Pattern OPTIONAL_FIELD = Pattern.compile(" [^ =]+=[^ ]*");

  /**
   * Parses the result of {@link #formatText}. Ignores the words {@code name=value} that a later
   * release may add.
   *
   * @throws NumberFormatException if a number is malformed
   */
  public static HealthReply parseText(String text) {
    String knownText = OPTIONAL_FIELD.matcher(text).replaceAll("");
    String[] words = knownText.split(" ", -1);
    return new HealthReply(
        parseState(words[0]),
        parseWord(words, 1),
        parseWord(words, 2),
        knownText.endsWith(MOVING_SUFFIX),
        text.contains(COLD_CACHE_FIELD));
  }

  public String formatText() {
    return state.name()
        + formatWord(shardClock)
        + formatWord(topologyVersion)
        + (moving ? MOVING_SUFFIX : "")
        + (coldCache ? COLD_CACHE_FIELD : "");
  }

  /** A later release may add a state, in which the node serves too. */
  private static HealthState parseState(String word) {
    return switch (word) {
      case "DEGRADED" -> HealthState.DEGRADED;
      case "SLOW_WRITES" -> HealthState.SLOW_WRITES;
      default -> HealthState.READY;
    };
  }

  private static OptionalLong parseWord(String[] words, int index) {
    return index < words.length
        ? OptionalLong.of(Long.parseLong(words[index]))
        : OptionalLong.empty();
  }

  private static String formatWord(OptionalLong number) {
    return number.isEmpty() ? "" : " " + number.getAsLong();
  }
}
