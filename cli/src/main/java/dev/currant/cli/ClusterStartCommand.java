package dev.currant.cli;

import dev.currant.cluster.ClusterSpec;
import dev.currant.cluster.LocalCluster;
import dev.currant.cluster.link.LinkSettings;
import dev.currant.protocol.Limits;
import dev.currant.server.config.Setting;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "start",
    description =
        "Starts the nodes of each shard and region, and the link emulator, on loopback."
            + " Reuses the data in D, and returns when all nodes serve.")
final class ClusterStartCommand implements Callable<Integer> {
  @Spec private CommandSpec command = CommandSpec.create();
  @Mixin private ClusterCommand.DirectoryOption directory = new ClusterCommand.DirectoryOption();

  @Option(names = "--shards", paramLabel = "S", description = "Default: as before in D, or 1.")
  private @Nullable Integer shardCount;

  @Option(
      names = "--read-replicas",
      paramLabel = "R",
      description =
          "Non-voting copies per shard and region; also changes a running cluster. Default: as before in D, or 0.")
  private @Nullable Integer readReplicaCount;

  @Option(
      names = "--regions",
      paramLabel = "N",
      description = "Regions a, b, ..., each with one replica of every shard. Default: 3.")
  private @Nullable Integer regionCount;

  @Option(
      names = "--empty-regions",
      paramLabel = "E",
      description =
          "Further regions without nodes, for 'cluster add-reading-region'. --rtt-ms includes them. Default: as before in D, or 0.")
  private @Nullable Integer emptyRegionCount;

  @Option(
      names = "--rtt-ms",
      split = ",",
      paramLabel = "MS",
      description = "One round trip per pair of regions: ab,ac,...,bc,... Default: 12,70,62.")
  private @Nullable List<Double> rttMs;

  @Mixin private LinkOptions linkOptions = new LinkOptions();

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "Uses only ports from P to P+999. Default: as before in D, or 7400.")
  private @Nullable Integer basePort;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "A server setting for every node, such as ack_hold=off.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException {
    ClusterSpec previous =
        LocalCluster.containsCluster(directory.path)
            ? directory.attachCluster().getSpec()
            : ClusterSpec.DEFAULT;
    LocalCluster cluster = LocalCluster.startDetachedCluster(directory.path, buildSpec(previous));
    PrintWriter output = command.commandLine().getOut();
    output.printf("%d nodes serve. Clients connect to:%n", cluster.getAllNodes().size());
    for (String region : cluster.getSpec().listRegions()) {
      cluster.getSeedAddresses(region).stream()
          .findFirst()
          .ifPresent(address -> output.printf("  region %s: %s%n", region, address));
    }
    return ExitCode.OK;
  }

  /** Inherits from {@code previous} only what its data and its clients depend on. */
  private ClusterSpec buildSpec(ClusterSpec previous) {
    ClusterSpec spec =
        new ClusterSpec(1, previous.basePort(), ClusterSpec.DEFAULT.links(), Map.of());
    String writeQuorum = previous.settings().get(Setting.WRITE_QUORUM.getName());
    if (writeQuorum != null) {
      spec = spec.withSettings(Map.of(Setting.WRITE_QUORUM.getName(), writeQuorum));
    }
    spec = spec.withSettings(settings);
    if (readReplicaCount != null) {
      spec = spec.withReadReplicaCount(readReplicaCount);
    }
    int emptyCount = Objects.requireNonNullElse(emptyRegionCount, previous.emptyRegionCount());
    return spec.withRttMs(selectRttMs(spec.settings(), previous, emptyCount))
        .withEmptyRegionCount(emptyCount)
        .withLinks(linkOptions::applyOptions)
        .withShardCount(Objects.requireNonNullElse(shardCount, previous.shardCount()))
        .withBasePort(Objects.requireNonNullElse(basePort, previous.basePort()));
  }

  private List<Double> selectRttMs(
      Map<String, String> validSettings, ClusterSpec previous, int emptyCount) {
    String replicaCount = validSettings.getOrDefault(Setting.REPLICA_COUNT.getName(), "auto");
    Integer count = regionCount;
    if (count == null && !replicaCount.equalsIgnoreCase("auto")) {
      count = Integer.valueOf(replicaCount);
    }
    if (emptyCount > 0) {
      count = Objects.requireNonNullElse(count, previous.listVotingRegions().size()) + emptyCount;
    }
    boolean hasDefaultRegions = previous.listRegions().equals(ClusterSpec.DEFAULT.listRegions());
    List<LinkSettings> defaultLinks = (hasDefaultRegions ? ClusterSpec.DEFAULT : previous).links();
    List<Double> values =
        rttMs != null ? rttMs : defaultLinks.stream().map(LinkSettings::rttMs).toList();
    if (count == null) {
      return values;
    }
    if (count < 1 || count > Limits.MAX_REPLICA_COUNT) {
      throw new IllegalArgumentException(
          "regions is %d; it must be from 1 to %d".formatted(count, Limits.MAX_REPLICA_COUNT));
    }
    if (count == 1 && rttMs == null) {
      return List.of();
    }
    if (values.size() != ClusterSpec.computeLinkCount(count)) {
      throw new IllegalArgumentException(
          "%d regions need %d values in --rtt-ms, one per pair in the order ab,ac,...,bc,..."
              .formatted(count, ClusterSpec.computeLinkCount(count)));
    }
    return values;
  }
}
