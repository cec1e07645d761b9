package dev.currant.cli;

import dev.currant.cluster.LocalCluster;
import dev.currant.cluster.deployment.ReadReplicaChanges;
import dev.currant.cluster.deployment.TopologyChange;
import java.io.IOException;
import java.nio.file.Path;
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
    name = "add-read-replica",
    description =
        "Adds a read replica while the cluster runs. With --dir, starts it and returns when it serves. With --topology, updates that file, writes the new node's settings beside it, and tells all nodes.")
final class ClusterAddReadReplicaCommand implements Callable<Integer> {
  @Spec private CommandSpec command = CommandSpec.create();

  @Parameters(paramLabel = "ID", description = "The voter of its shard and region, such as a0.")
  private String voterId = "";

  @Option(
      names = "--host",
      paramLabel = "HOST[:PORT]",
      description =
          "With --topology, the new node's address. It also uses the next port. Default port: the voter's.")
  private @Nullable String host;

  @Mixin private ClusterSelection selection = new ClusterSelection();
  @Mixin private CredentialOptions credentialOptions = new CredentialOptions();

  @Override
  public Integer call() throws IOException {
    Path path = selection.getPath();
    if (selection.isLocal() && host == null) {
      command
          .commandLine()
          .getOut()
          .println(LocalCluster.attachCluster(path).addReadReplica(voterId));
    } else if (!selection.isLocal() && host != null) {
      TopologyChange change =
          new ReadReplicaChanges(path, credentialOptions.findAdminCredentials(path))
              .addReadReplica(voterId, host);
      TopologyChangeReport.printNewNode(change, "joins as a read replica", command.commandLine());
    } else {
      throw new IllegalArgumentException("give --host with --topology, and not with --dir");
    }
    return ExitCode.OK;
  }
}
