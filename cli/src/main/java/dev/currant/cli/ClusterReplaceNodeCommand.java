package dev.currant.cli;

import dev.currant.cluster.deployment.NodeReplacement;
import dev.currant.cluster.deployment.TopologyChange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "replace-node",
    description =
        "Replaces a dead node by a new one at any address, while the cluster runs. Updates the topology file, writes the new node's settings beside it, and tells all nodes.")
final class ClusterReplaceNodeCommand implements Callable<Integer> {
  @Spec private CommandSpec command = CommandSpec.create();

  @Parameters(paramLabel = "ID", description = "The dead node, such as east-0.")
  private String nodeId = "";

  @Option(
      names = "--host",
      required = true,
      paramLabel = "HOST[:PORT]",
      description =
          "The new node's address. It also uses the next port. Default port: the old node's.")
  private String host = "";

  @Option(
      names = "--topology",
      required = true,
      paramLabel = "FILE",
      description = "The topology file, with the dead node's settings in ID.conf beside it.")
  private Path topologyFile = Path.of("");

  @Option(
      names = "--force",
      description =
          "Replaces the node even if it answers or too few of its peers serve. It must be powered off for good; writes that only it holds are lost.")
  private boolean force;

  @Mixin private CredentialOptions credentialOptions = new CredentialOptions();

  @Override
  public Integer call() throws IOException {
    TopologyChange change =
        new NodeReplacement(topologyFile, credentialOptions.findAdminCredentials(topologyFile))
            .replaceNode(nodeId, host, topologyFile.resolveSibling(nodeId + ".conf"), force);
    TopologyChangeReport.printNewNode(change, "replaces " + nodeId, command.commandLine());
    return ExitCode.OK;
  }
}
