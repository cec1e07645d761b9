package dev.currant.cli;

import dev.currant.server.NodeProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(name = "server", description = "Runs one node in the foreground.")
final class ServerCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node's settings, one name=value per line.")
  private Path configFile = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeProcess.runNode(configFile);
    return ExitCode.OK;
  }
}
