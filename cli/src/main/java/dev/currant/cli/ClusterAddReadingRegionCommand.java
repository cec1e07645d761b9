package dev.currant.cli;

import dev.currant.cluster.LocalCluster;
import dev.currant.cluster.deployment.ReadReplicaChanges;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "add-reading-region",
    description =
        "Adds a region with read replicas of every shard and no voter, while the cluster runs. With --dir, starts them and returns when they serve. With --topology, updates that file, writes the new nodes' settings beside it, and tells all nodes.")
final class ClusterAddReadingRegionCommand implements Callable<Integer> {
  @Spec private CommandSpec command = CommandSpec.create();

  @Parameters(
      paramLabel = "NAME",
      description = "The new region. With --dir, one of the empty regions, such as d.")
  private String region = "";

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST[:PORT]",
      description =
          "With --topology, one host per shard, and optionally a second one per shard after those.")
  private @Nullable List<String> hosts;

  @Option(
      names = "--copies",
      paramLabel = "C",
      description = "With --dir, the copies of each shard: 1 or 2. Default: 1.")
  private @Nullable Integer copyCount;

  @Mixin private ClusterSelection selection = new ClusterSelection();
  @Mixin private CredentialOptions credentialOptions = new CredentialOptions();

  @Override
  public Integer call() throws IOException {
    Path path = selection.getPath();
    if (selection.isLocal() && hosts == null) {
      LocalCluster.attachCluster(path)
          .addReadingRegion(region, Objects.requireNonNullElse(copyCount, 1))
          .forEach(command.commandLine().getOut()::println);
    } else if (!selection.isLocal() && hosts != null && copyCount == null) {
      TopologyChangeReport.printNewNodes(
          new ReadReplicaChanges(path, credentialOptions.findAdminCredentials(path))
              .addReadingRegion(region, hosts),
          "joins as a read replica",
          command.commandLine());
    } else {
      throw new IllegalArgumentException(
          "give --hosts with --topology, and --copies only with --dir");
    }
    return ExitCode.OK;
  }
}
