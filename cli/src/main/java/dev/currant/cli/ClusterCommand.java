package dev.currant.cli;

import dev.currant.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cluster",
    description = "Runs a cluster on this machine, or configures one for several hosts.",
    subcommands = {
      ClusterStartCommand.class,
      ClusterStatusCommand.class,
      ClusterLinkCommand.class,
      ClusterConfigureCommand.class,
      ClusterInitCommand.class,
      ClusterFinalizeUpgradeCommand.class,
      ClusterReshardCommand.class,
      ClusterReplaceNodeCommand.class,
      ClusterAddReadReplicaCommand.class,
      ClusterRemoveReadReplicaCommand.class,
      ClusterAddReadingRegionCommand.class,
      ClusterRemoveReadingRegionCommand.class,
      ClusterSecretsCommand.class,
      ClusterRotateCommand.class
    })
final class ClusterCommand {
  /** The option that selects a local cluster. */
  static final class DirectoryOption {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "D",
        description = "The directory of the cluster's data, logs and cluster.json.")
    Path path = Path.of("");

    LocalCluster attachCluster() throws IOException {
      return LocalCluster.attachCluster(path);
    }
  }

  @Command(
      name = "start-node",
      description = "Spawns a dead node again on whatever its data directory holds.")
  void startNode(
      @Parameters(paramLabel = "ID", description = "The node, such as a0.") String nodeId,
      @Mixin DirectoryOption directory)
      throws IOException {
    directory.attachCluster().startNode(nodeId);
  }

  @Command(name = "stop", description = "Ends all processes, paused ones too, and keeps the data.")
  void stopCluster(@Mixin DirectoryOption directory) throws IOException {
    directory.attachCluster().stopCluster();
  }
}
