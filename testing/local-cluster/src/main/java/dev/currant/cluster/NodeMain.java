package dev.currant.cluster;

import dev.currant.server.NodeProcess;
import dev.currant.server.config.ConfigException;
import dev.currant.server.config.NodeSettings;
import java.io.IOException;
import java.nio.file.Path;

/** The main class of a local cluster's nodes: {@code currant server} without option parsing. */
public final class NodeMain {
  private NodeMain() {}

  /** Runs the node whose settings file is the first argument. */
  public static void main(String[] arguments) throws InterruptedException {
    try {
      NodeProcess.runNode(NodeSettings.readSettings(Path.of(arguments[0])));
    } catch (IOException | ConfigException exception) {
      System.err.println("currant: " + exception.getMessage());
      System.exit(1);
    }
  }
}
