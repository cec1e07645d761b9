package dev.currant.cli;

import dev.currant.cluster.LocalCluster;
import dev.currant.cluster.deployment.ReadReplicaChanges;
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
    name = "remove-reading-region",
    description =
        "Removes all nodes of a reading region while the cluster runs. Running ones drain their connections and exit.")
final class ClusterRemoveReadingRegionCommand implements Callable<Integer> {
  @Spec private CommandSpec command = CommandSpec.create();

  @Parameters(paramLabel = "NAME", description = "The reading region.")
  private String region = "";

  @Mixin private ClusterSelection selection = new ClusterSelection();
  @Mixin private CredentialOptions credentialOptions = new CredentialOptions();

  @Override
  public Integer call() throws IOException {
    Path path = selection.getPath();
    if (selection.isLocal()) {
      LocalCluster.attachCluster(path).removeReadingRegion(region);
    } else {
      new ReadReplicaChanges(path, credentialOptions.findAdminCredentials(path))
          .removeReadingRegion(region).stream()
              .findFirst()
              .ifPresent(
                  change -> TopologyChangeReport.printWarnings(change, command.commandLine()));
    }
    return ExitCode.OK;
  }
}
