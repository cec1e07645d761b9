package dev.currant.server;

import dev.currant.server.config.NodeConfig;
import java.nio.file.Path;

/** The entry point of {@code currant server --config FILE}. */
public final class NodeProcess {
  private NodeProcess() {}

  /** Runs one node until the process gets SIGTERM or SIGINT. */
  public static void runNode(Path settingsFile) throws java.io.IOException, InterruptedException {
    NodeConfig config = NodeConfig.readConfig(settingsFile);
    throw new java.io.IOException("node " + config.getNode().id() + " has no listener yet");
  }
}
