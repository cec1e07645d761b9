package dev.currant.server.membership;

import dev.currant.core.spi.FeatureLevel;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The reply to {@code FEATURELEVEL}: the state of a node's {@link FeatureLevel}. */
public record LevelReport(int currentLevel, int storedLevel, int supportedLevel) {
  private static final Pattern REPLY = Pattern.compile("\\+(\\d\\d?) (\\d\\d?) (\\d\\d?)( .*)?");

  /**
   * Returns the command that starts to raise a node's levels to at least the given ones. The node
   * ignores a level that it does not support.
   */
  public static String[] formatCommand(
      String clusterId, String nodeId, int currentLevel, int storedLevel) {
    return new String[] {
      "FEATURELEVEL",
      clusterId,
      nodeId,
      Integer.toString(currentLevel),
      Integer.toString(storedLevel)
    };
  }

  /** Parses a RESP status line, or throws its error. */
  public static LevelReport parseReply(String line) throws IOException {
    Matcher matcher = REPLY.matcher(line);
    if (!matcher.matches()) {
      throw new IOException(
          "%.300s".formatted(line.replaceFirst("^-", "").replaceAll("\\p{Cc}", "?")));
    }
    return new LevelReport(
        Integer.parseInt(matcher.group(1)),
        Integer.parseInt(matcher.group(2)),
        Integer.parseInt(matcher.group(3)));
  }

  public String formatText() {
    return currentLevel + " " + storedLevel + " " + supportedLevel;
  }
}
