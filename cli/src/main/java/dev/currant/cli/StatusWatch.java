package dev.currant.cli;

import dev.currant.cluster.status.NodeStatus;
import dev.currant.protocol.ReadPath;
import dev.currant.server.metrics.InfoValues;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Prints the frames of {@code cluster status --watch}. Owned by one thread. */
final class StatusWatch {
  /** Moves the cursor home and erases the screen. */
  private static final String CLEAR_SCREEN = "\033[H\033[2J";

  private static final double DEFAULT_STALE_BUDGET = 0.001;
  private static final int MAX_KEY_COUNT = 10;
  private static final List<String> PEER_FIELDS =
      List.of("reachable", "trusted", "gap_ms", "hold_ms", "round_trip_ms", "loss");

  private record KeyRate(String nodeId, double perSecond, Map<String, String> pairs) {}

  private final PrintWriter output;
  private final boolean isTerminal;
  private final Map<String, Map<String, String>> previousInfos = new HashMap<>();
  private long previousNanos;

  StatusWatch(PrintWriter output, boolean isTerminal) {
    this.output = output;
    this.isTerminal = isTerminal;
  }

  void printFrame(List<NodeStatus> statuses, long nowNanos) {
    StringWriter text = new StringWriter();
    PrintWriter frame = new PrintWriter(text);
    frame.println(Instant.now().truncatedTo(ChronoUnit.SECONDS));
    for (List<List<String>> rows :
        List.of(
            createNodeRows(statuses, (nowNanos - previousNanos) / 1e9),
            createPeerRows(statuses),
            createKeyRows(statuses, "read_key", "per_second", "READS/S", "key"),
            createKeyRows(statuses, "written_key", "per_second", "WRITES/S", "key"),
            createKeyRows(statuses, "refused_key", "per_second", "REFUSED/S", "key"),
            createKeyRows(
                statuses, "waiting_key", "ms_per_second", "WAITED_MS/S", "reason", "key"))) {
      if (rows.size() > 1) {
        StatusTables.printTable(rows, frame);
        frame.println();
      }
    }
    output.print((isTerminal ? CLEAR_SCREEN : "") + text);
    output.flush();
    beginInterval(statuses, nowNanos);
  }

  /** Takes the counters that the next frame's rates start from. */
  void beginInterval(List<NodeStatus> statuses, long nowNanos) {
    statuses.forEach(status -> previousInfos.put(status.nodeId(), status.info()));
    previousNanos = nowNanos;
  }

  private List<List<String>> createNodeRows(List<NodeStatus> statuses, double seconds) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of(
            "NODE STATE READS/S P99_MS WATERMARK_% ESTIMATE_% QUORUM_% REFUSED_% STALE/BUDGET WRITES/S P99_MS ERRORS/S DETAIL"
                .split(" ", -1)));
    for (NodeStatus status : statuses) {
      InfoInterval interval =
          new InfoInterval(
              previousInfos.getOrDefault(status.nodeId(), Map.of()), status.info(), seconds);
      double readCount =
          ReadPath.NODE_PATHS.stream()
              .mapToDouble(path -> interval.getIncrease("reads_" + path.getWireName()))
              .sum();
      List<String> row =
          new ArrayList<>(
              List.of(
                  status.nodeId(),
                  status.state().name().toLowerCase(Locale.ROOT),
                  interval.formatRate(readCount),
                  interval.formatP99("read_latency_us")));
      for (String field :
          List.of("reads_watermark", "reads_estimate", "reads_quorum", "reads_refused")) {
        row.add(
            InfoInterval.formatNumber(
                "%.1f", Math.min(100, 100 * interval.getIncrease(field) / readCount)));
      }
      row.add(
          InfoInterval.formatNumber("%.0f", interval.getIncrease("reads_audited_stale"))
              + "/"
              + InfoInterval.formatNumber("%.0f", readCount * DEFAULT_STALE_BUDGET));
      row.add(interval.formatRate(interval.getIncrease("writes_acknowledged")));
      row.add(interval.formatP99("write_latency_us"));
      row.add(interval.formatRate(interval.getIncrease("request_errors")));
      row.add(StatusTables.formatDetail(status));
      rows.add(row);
    }
    return rows;
  }

  private static List<List<String>> createPeerRows(List<NodeStatus> statuses) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        Stream.concat(
                Stream.of("NODE", "PEER"),
                PEER_FIELDS.stream().map(field -> field.toUpperCase(Locale.ROOT)))
            .toList());
    for (NodeStatus status : statuses) {
      Map<String, Map<String, String>> peers = InfoValues.parsePeers(status.info());
      peers.putAll(InfoValues.parseReadReplicas(status.info()));
      peers.forEach(
          (peerName, fields) -> {
            List<String> row = new ArrayList<>(List.of(status.nodeId(), peerName));
            PEER_FIELDS.forEach(
                field -> row.add(fields.getOrDefault(field, InfoInterval.NO_VALUE)));
            rows.add(row);
          });
    }
    return rows;
  }

  private static List<List<String>> createKeyRows(
      List<NodeStatus> statuses,
      String fieldPrefix,
      String rateName,
      String rateHeading,
      String... textNames) {
    List<KeyRate> keys = new ArrayList<>();
    for (NodeStatus status : statuses) {
      status
          .info()
          .forEach(
              (field, value) -> {
                if (field.startsWith(fieldPrefix)) {
                  Map<String, String> pairs = InfoValues.parsePairs(value);
                  keys.add(
                      new KeyRate(
                          status.nodeId(),
                          InfoValues.parseNumber(pairs.getOrDefault(rateName, "0")),
                          pairs));
                }
              });
    }
    keys.sort(Comparator.comparingDouble(KeyRate::perSecond).reversed());
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        Stream.concat(Stream.of("NODE", rateHeading), Stream.of(textNames))
            .map(name -> name.toUpperCase(Locale.ROOT))
            .toList());
    for (KeyRate key : keys.subList(0, Math.min(MAX_KEY_COUNT, keys.size()))) {
      rows.add(
          Stream.concat(
                  Stream.of(key.nodeId(), InfoInterval.formatNumber("%.1f", key.perSecond())),
                  Stream.of(textNames).map(name -> key.pairs().getOrDefault(name, "")))
              .toList());
    }
    return rows;
  }
}
