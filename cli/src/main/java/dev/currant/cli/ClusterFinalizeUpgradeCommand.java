package dev.currant.cli;

import dev.currant.cluster.LocalCluster;
import dev.currant.cluster.upgrade.LevelRecord;
import dev.currant.cluster.upgrade.UpgradeFinalizer;
import dev.currant.server.config.TopologyFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "finalize-upgrade",
    description =
        "Enables the new release's features once every node runs it. No node can go back afterwards.")
final class ClusterFinalizeUpgradeCommand implements Callable<Integer> {
  @Spec private CommandSpec command = CommandSpec.create();
  @Mixin private ClusterSelection selection = new ClusterSelection();
  @Mixin private CredentialOptions credentialOptions = new CredentialOptions();

  @Override
  public Integer call() throws IOException {
    Path path = selection.getPath();
    UpgradeFinalizer finalizer =
        selection.isLocal()
            ? LocalCluster.attachCluster(path).createUpgradeFinalizer()
            : new UpgradeFinalizer(
                TopologyFile.readTopology(path), credentialOptions.findAdminCredentials(path));
    UpgradeFinalizer.Result result = finalizer.refreshTopology().finalizeUpgrade();
    Path topologyFile =
        selection.isLocal() ? LocalCluster.attachCluster(path).getTopologyFile() : path;
    new LevelRecord(topologyFile, finalizer.topology().clusterId())
        .writeLevel(result.level(), command.commandLine().getErr()::println);
    command
        .commandLine()
        .getOut()
        .printf(
            "all nodes %s use feature level %d%n",
            result.previousLevel() == result.level() ? "already" : "now", result.level());
    return ExitCode.OK;
  }
}
