package dev.currant.server.metrics;

import dev.currant.protocol.Limits;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the values of {@code INFO} fields. */
public final class InfoValues {
  private static final Pattern PAIR = Pattern.compile("key=.*|\\w+=[^,]*");

  private InfoValues() {}

  /** Also accepts {@code inf} and {@code -inf}. */
  public static double parseNumber(String text) {
    return Double.parseDouble(text.replace("inf", "Infinity"));
  }

  /** Parses {@code name=value,...}. A value named {@code key} takes the rest of the text. */
  public static SequencedMap<String, String> parsePairs(String text) {
    SequencedMap<String, String> pairs = new LinkedHashMap<>();
    Matcher matcher = PAIR.matcher(text);
    while (matcher.find()) {
      String[] parts = matcher.group().split("=", 2);
      pairs.put(parts[0], parts[1]);
    }
    return pairs;
  }

  /** Returns the fields of each {@code peerN} line, by the peer's region. */
  public static Map<String, Map<String, String>> parsePeers(Map<String, String> info) {
    Map<String, Map<String, String>> peers = new LinkedHashMap<>();
    String[] regions = info.getOrDefault("regions", "").split(",", -1);
    for (int index = 0; index < regions.length; index++) {
      String text = info.get("peer" + index);
      if (text != null) {
        peers.put(regions[index], parsePairs(text));
      }
    }
    return peers;
  }

  /** Returns the fields of each {@code read_replicaN} line, by a name such as {@code east-r1}. */
  public static Map<String, Map<String, String>> parseReadReplicas(Map<String, String> info) {
    Map<String, Map<String, String>> readReplicas = new LinkedHashMap<>();
    String[] regions = info.getOrDefault("regions", "").split(",", -1);
    Map<String, String> names = parsePairs(info.getOrDefault("read_replica_names", ""));
    for (int memberId = regions.length; memberId < Limits.MAX_MEMBER_COUNT; memberId++) {
      String text = info.get("read_replica" + memberId);
      if (text != null) {
        // Release 0.2.0 reports no names, and has no reading regions.
        String defaultName = regions[memberId % regions.length] + "-r" + memberId / regions.length;
        readReplicas.put(
            names.getOrDefault(Integer.toString(memberId), defaultName), parsePairs(text));
      }
    }
    return readReplicas;
  }
}
