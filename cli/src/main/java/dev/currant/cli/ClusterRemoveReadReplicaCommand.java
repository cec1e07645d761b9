package dev.currant.cli;

import dev.currant.cluster.LocalCluster;
import dev.currant.cluster.deployment.ReadReplicaChanges;
import dev.currant.cluster.deployment.TopologyChange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "remove-read-replica",
    description =
        "Removes a running or dead read replica while the cluster runs. A running one drains its connections and exits.")
final class ClusterRemoveReadReplicaCommand implements Callable<Integer> {
  @Spec private CommandSpec command = CommandSpec.create();

  @Parameters(paramLabel = "ID", description = "The read replica, such as a0-r1.")
  private String nodeId = "";

  @Mixin private ClusterSelection selection = new ClusterSelection();
  @Mixin private CredentialOptions credentialOptions = new CredentialOptions();

  @Override
  public Integer call() throws IOException {
    Path path = selection.getPath();
    if (selection.isLocal()) {
      LocalCluster.attachCluster(path).removeReadReplica(nodeId);
    } else {
      TopologyChange change =
          new ReadReplicaChanges(path, credentialOptions.findAdminCredentials(path))
              .removeReadReplica(nodeId);
      TopologyChangeReport.printWarnings(change, command.commandLine());
    }
    return ExitCode.OK;
  }
}
