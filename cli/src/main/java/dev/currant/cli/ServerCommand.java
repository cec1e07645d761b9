package dev.currant.cli;

import dev.currant.server.NodeProcess;
import dev.currant.server.config.NodeSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(name = "server", description = "Runs one node in the foreground.")
final class ServerCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "The node's settings, one name=value per line. Environment variables such as CURRANT_SET_NODE_ID override it, or replace it.")
  private @Nullable Path configFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeProcess.runNode(NodeSettings.readSettings(configFile, System.getenv()));
    return ExitCode.OK;
  }
}
