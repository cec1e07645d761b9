package dev.currant.cli;

import dev.currant.cluster.rotation.RotationChecker;
import dev.currant.server.config.TopologyFile;
import dev.currant.server.security.Rotation;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "rotate",
    description =
        "Takes one step in replacing passwords, the cluster secret or the CA, once all nodes have loaded the previous step. Copy the files that it prints to the nodes and clients.")
final class ClusterRotateCommand implements Callable<Integer> {
  enum Step {
    ADD,
    SWITCH,
    RETIRE,
    CHECK
  }

  @Spec private CommandSpec command = CommandSpec.create();
  @Mixin private CredentialOptions credentialOptions = new CredentialOptions();

  @Parameters(
      index = "0",
      paramLabel = "STEP",
      description =
          "add, switch and retire, in this order. check only waits until all nodes use the files.")
  private Step step = Step.CHECK;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "FILE",
      description =
          "Password files, cluster.secret or ca.key. check also takes users.conf and certificates.")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = "--topology",
      required = true,
      paramLabel = "FILE",
      description = "The cluster's topology file.")
  private Path topologyFile = Path.of("");

  @Option(
      names = "--timeout-s",
      paramLabel = "S",
      description = "How long to wait for nodes and clients. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 10;

  @Option(
      names = "--force",
      description = "Takes the step without asking the nodes. Requests may fail.")
  private boolean isForced;

  @Override
  public Integer call() throws IOException, InterruptedException {
    RotationChecker checker =
        new RotationChecker(
            TopologyFile.readTopology(topologyFile),
            credentialOptions.findAdminCredentials(topologyFile),
            Duration.ofSeconds(timeoutSeconds));
    PrintWriter output = command.commandLine().getOut();
    if (step == Step.CHECK) {
      checker.awaitFiles(files);
      output.println("all nodes use these files");
      return ExitCode.OK;
    }
    List<Rotation> rotations = files.stream().map(Rotation::openRotation).distinct().toList();
    if (!isForced) {
      checker.awaitFiles(
          rotations.stream().flatMap(rotation -> rotation.listFiles().stream()).toList());
      if (step == Step.RETIRE) {
        checker.awaitUnusedSecrets(
            rotations.stream()
                .flatMap(rotation -> rotation.listRetiringFingerprints().stream())
                .toList());
      }
    }
    for (Rotation rotation : rotations) {
      List<Path> changedFiles =
          switch (step) {
            case ADD -> rotation.addSecret();
            case SWITCH -> rotation.switchSecret();
            case RETIRE -> rotation.retireSecret();
            case CHECK -> List.of();
          };
      changedFiles.forEach(output::println);
    }
    command
        .commandLine()
        .getErr()
        .printf(
            "copy these files to all nodes and to the clients that have them, and then run the step '%s'%n",
            switch (step) {
              case ADD -> "switch";
              case SWITCH -> "retire";
              case RETIRE, CHECK -> "check";
            });
    return ExitCode.OK;
  }
}
