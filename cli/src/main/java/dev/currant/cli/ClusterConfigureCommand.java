package dev.currant.cli;

import dev.currant.cluster.deployment.Deployment;
import dev.currant.server.config.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "configure",
    description =
        "Writes topology.json, the secrets and one settings file per node for a cluster on"
            + " several hosts, and prints each node's id, host and file.")
final class ClusterConfigureCommand implements Callable<Integer> {
  @Spec private CommandSpec command = CommandSpec.create();

  @Option(
      names = "--region",
      required = true,
      paramLabel = "NAME=HOST[:PORT],...",
      description =
          "A region and its hosts: one per shard for the voters, then as many for each read replica. Repeat the option for each region.")
  private List<String> regions = new ArrayList<>();

  @Option(
      names = "--read-replicas",
      paramLabel = "R",
      description = "Non-voting copies per shard and region. Default: ${DEFAULT-VALUE}.")
  private int readReplicaCount;

  @Option(names = "--output-dir", required = true, paramLabel = "D", description = "For the files.")
  private Path outputDirectory = Path.of("");

  @Option(
      names = "--data-root",
      paramLabel = "PATH",
      description =
          "Each node keeps its data in PATH/ID on its host; a relative PATH starts at its"
              + " settings file. Default: ${DEFAULT-VALUE}.")
  private Path dataRoot = Path.of("data");

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description =
          "The first node on a host uses P and P+1, and so on. Default: ${DEFAULT-VALUE}.")
  private int basePort = 7400;

  @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A setting for every node.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Option(names = "--no-tls", description = "Leaves clients' connections unencrypted.")
  private boolean withoutTls;

  @Override
  public Integer call() throws IOException {
    Deployment deployment =
        new Deployment(
            parseRegions(regions), readReplicaCount, basePort, dataRoot, settings, !withoutTls);
    deployment.writeFiles(outputDirectory);
    for (Topology.Node node : deployment.getTopology().listAllNodes()) {
      String host = node.getAddress(node.region()).host();
      Path file = outputDirectory.resolve(node.id() + ".conf");
      command.commandLine().getOut().printf("%s %s %s%n", node.id(), host, file);
    }
    command
        .commandLine()
        .getErr()
        .printf(
            "start the nodes, and run 'currant cluster init --topology %s'%n",
            outputDirectory.resolve("topology.json"));
    return ExitCode.OK;
  }

  static SequencedMap<String, List<String>> parseRegions(List<String> regions) {
    SequencedMap<String, List<String>> hostsByRegion = new LinkedHashMap<>();
    for (String text : regions) {
      String[] parts = text.split("=", 2);
      if (parts.length < 2 || parts[1].isBlank()) {
        throw new IllegalArgumentException(
            "--region is '%s'; it must have the form NAME=HOST[:PORT],...".formatted(text));
      }
      hostsByRegion
          .computeIfAbsent(parts[0].strip(), _ -> new ArrayList<>())
          .addAll(List.of(parts[1].strip().split("[,\\s]+", 0)));
    }
    return hostsByRegion;
  }
}
