package dev.currant.server.monitoring;

import dev.currant.protocol.ReadPath;
import dev.currant.server.command.NodeServices;
import dev.currant.server.config.BuildVersion;
import dev.currant.server.config.Setting;
import dev.currant.server.config.Topology;
import dev.currant.server.metrics.FrequentKeys;
import dev.currant.server.metrics.InfoValues;
import dev.currant.server.metrics.RequestHistogram;
import dev.currant.server.security.ClientTls;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.File;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Converts a node's state to Prometheus metrics. One instance serves one scrape. */
final class NodeCollector {
  private static final String PREFIX = "currant_";
  private static final String COUNTER_SUFFIX = "_total";

  private final NodeServices services;
  private final MetricSnapshots.Builder snapshots = MetricSnapshots.builder();

  private NodeCollector(NodeServices services) {
    this.services = services;
  }

  /** {@code info} has the fields of {@code INFO}. */
  static MetricSnapshots collectMetrics(NodeServices services, Map<String, String> info) {
    NodeCollector collector = new NodeCollector(services);
    collector.addNodeMetrics();
    collector.addFieldMetrics(FieldMetric.NODE_METRICS, Map.of(Labels.EMPTY, info));
    collector.addPeerMetrics(FieldMetric.PEER_METRICS, "peer_region", InfoValues.parsePeers(info));
    collector.addReadReplicaMetrics(InfoValues.parseReadReplicas(info));
    collector.addReadPaths(info);
    collector.addRequestMetrics();
    collector.addRefusedKeys();
    return collector.snapshots.build();
  }

  private void addNodeMetrics() {
    Topology.Node node = services.config().getNode();
    Labels identity =
        Labels.of(
            "node", node.id(), "region", node.region(), "shard", Integer.toString(node.shard()));
    addMetric("node", "Always 1; the labels identify the node.", Map.of(identity, 1));
    addMetric(
        "build",
        "Always 1; the label identifies the running code.",
        Map.of(Labels.of("version", BuildVersion.getVersion()), 1));
    addMetric(
        "ready",
        "1 if the node serves from its own copy.",
        Map.of(Labels.EMPTY, services.findUnreadyReason() == null ? 1 : 0));
    File dataDirectory = services.config().getSettings().getPath(Setting.DATA_DIRECTORY).toFile();
    addMetric(
        "disk_free_bytes",
        "Free space for the data directory.",
        Map.of(Labels.EMPTY, dataDirectory.getUsableSpace()));
    addMetric(
        "disk_size_bytes",
        "The size of the data directory's file system.",
        Map.of(Labels.EMPTY, dataDirectory.getTotalSpace()));
    ClientTls tls = services.credentials().clientTls();
    if (tls != null) {
      addMetric(
          "certificate_expiry_timestamp_seconds",
          "When the certificate for clients expires.",
          Map.of(Labels.EMPTY, tls.getExpiry().getEpochSecond()));
    }
  }

  private void addReadReplicaMetrics(Map<String, Map<String, String>> fieldsByName) {
    addMetric(
        "voter",
        "1 for a voter, and 0 for a read replica.",
        Map.of(Labels.EMPTY, services.config().getNode().isReadReplica() ? 0 : 1));
    addPeerMetrics(FieldMetric.READ_REPLICA_METRICS, "read_replica", fieldsByName);
    long unreachableCount =
        fieldsByName.values().stream()
            .filter(fields -> "0".equals(fields.get("reachable")))
            .count();
    addMetric(
        "read_replicas_unreachable",
        "Read replicas of the shard that this voter has not heard recently.",
        Map.of(Labels.EMPTY, unreachableCount));
  }

  private void addPeerMetrics(
      List<FieldMetric> metrics, String labelName, Map<String, Map<String, String>> fieldsByPeer) {
    Map<Labels, Map<String, String>> fieldsByLabels = new HashMap<>();
    fieldsByPeer.forEach((peer, fields) -> fieldsByLabels.put(Labels.of(labelName, peer), fields));
    addFieldMetrics(metrics, fieldsByLabels);
  }

  private void addFieldMetrics(
      List<FieldMetric> metrics, Map<Labels, Map<String, String>> fieldsByLabels) {
    for (FieldMetric metric : metrics) {
      Map<Labels, Double> values = new HashMap<>();
      fieldsByLabels.forEach(
          (labels, fields) -> {
            String text = fields.get(metric.field());
            if (text != null) {
              values.put(labels, InfoValues.parseNumber(text) / metric.unitsPerBaseUnit());
            }
          });
      addMetric(metric.name(), metric.help(), values);
    }
  }

  private void addReadPaths(Map<String, String> info) {
    Map<Labels, Long> counts = new HashMap<>();
    for (ReadPath path : ReadPath.NODE_PATHS) {
      counts.put(
          Labels.of("path", path.getWireName()),
          Long.valueOf(info.getOrDefault("reads_" + path.getWireName(), "0")));
    }
    addMetric("reads_total", "Key reads that the replica answered.", counts);
  }

  private void addRequestMetrics() {
    double[] boundsSeconds =
        RequestHistogram.BOUNDS_MICROS.stream()
            .mapToDouble(
                micros -> micros == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : micros / 1e6)
            .toArray();
    HistogramSnapshot.Builder latencies =
        HistogramSnapshot.builder()
            .name(PREFIX + "request_duration_seconds")
            .help("From the socket read to the reply; sampled.");
    Map<Labels, Long> errorCounts = new HashMap<>();
    Map.of(
            "read",
            services.metrics().reads,
            "write",
            services.metrics().writes,
            "update",
            services.metrics().updates)
        .forEach(
            (operation, histogram) -> {
              Labels labels = Labels.of("operation", operation);
              latencies.dataPoint(
                  HistogramDataPointSnapshot.builder()
                      .labels(labels)
                      .classicHistogramBuckets(
                          ClassicHistogramBuckets.of(boundsSeconds, histogram.getBucketCounts()))
                      .sum(histogram.getTotalSeconds())
                      .build());
              histogram
                  .getErrorCounts()
                  .forEach(
                      (code, count) -> errorCounts.put(labels.add("code", code.name()), count));
            });
    snapshots.metricSnapshot(latencies.build());
    addMetric(
        "request_errors_total",
        "Requests with an error for at least one key; sampled.",
        errorCounts);
  }

  private void addRefusedKeys() {
    boolean showsKeys = services.config().getSettings().getBoolean(Setting.METRICS_SHOW_KEYS);
    Map<Labels, Double> rates = new HashMap<>();
    for (FrequentKeys.KeyRate rate :
        services.metrics().refusedKeys.listKeys(services.clock().getMonotonicNanos())) {
      rates.put(
          showsKeys
              ? Labels.of("key", rate.keyText())
              : Labels.of("rank", Integer.toString(rates.size() + 1)),
          rate.perSecond());
    }
    addMetric("key_refusals_per_second", "The ten most refused keys; sampled.", rates);
  }

  private void addMetric(String name, String help, Map<Labels, ? extends Number> values) {
    MetricSnapshot snapshot;
    if (name.endsWith(COUNTER_SUFFIX)) {
      CounterSnapshot.Builder counter =
          CounterSnapshot.builder()
              .name(PREFIX + name.substring(0, name.length() - COUNTER_SUFFIX.length()))
              .help(help);
      values.forEach(
          (labels, value) ->
              counter.dataPoint(
                  CounterDataPointSnapshot.builder()
                      .labels(labels)
                      .value(value.doubleValue())
                      .build()));
      snapshot = counter.build();
    } else {
      GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(PREFIX + name).help(help);
      values.forEach(
          (labels, value) ->
              gauge.dataPoint(
                  GaugeDataPointSnapshot.builder()
                      .labels(labels)
                      .value(value.doubleValue())
                      .build()));
      snapshot = gauge.build();
    }
    snapshots.metricSnapshot(snapshot);
  }
}
