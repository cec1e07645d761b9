package dev.currant.server;

import dev.currant.server.config.ConfigException;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.NodeSettings;
import dev.currant.server.config.Setting;
import dev.currant.server.membership.Membership;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The entry point of {@code currant server --config FILE}. */
public final class NodeProcess {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
  private static final Duration LOOKUP_RETRY_DELAY = Duration.ofSeconds(2);

  private NodeProcess() {}

  /**
   * Runs one node until the process gets SIGTERM or SIGINT, which drains it. If an error ends a
   * thread, the process halts with exit code 1.
   *
   * @throws IOException if a port is in use, the data directory is not this node's, or the node was
   *     replaced
   * @throws ConfigException if a configuration file is invalid
   */
  public static void runNode(NodeSettings settings) throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler(NodeProcess::handleThreadFailure);
    NodeConfig config = Membership.recoverConfig(NodeConfig.readConfig(settings));
    awaitListenAddresses(config);
    try (Node node = new Node(config)) {
      Duration drainDelay = Duration.ofNanos(config.getSettings().getNanos(Setting.DRAIN_DELAY_MS));
      Runtime.getRuntime()
          .addShutdownHook(new Thread(() -> stopNode(node, drainDelay), "currant-shutdown"));
      node.startTopologySync();
      node.startReplica();
      // The replica catches up meanwhile. A refused connection sends a client to another node,
      // which is faster than an answer from interpreted code.
      if (config.getSettings().getBoolean(Setting.WARM_UP)) {

        WarmUp.runWarmUp(config, Path.of(System.getProperty("java.io.tmpdir")));
      }
      if (!node.getRefusal().isDone()) {
        node.startListener();
        LOG.info("node {} listens on {}", config.getNode().id(), config.getClientListenAddress());
      }
      IOException refusal = node.getRefusal().get();
      if (config.getNode().isReadReplica()) {
        stopNode(node, drainDelay);
      }
      throw refusal;
    } catch (ExecutionException exception) {
      throw new IOException(exception);
    }
  }

  /** DNS may still be down when the host starts its services. */
  private static void awaitListenAddresses(NodeConfig config) throws InterruptedException {
    while (true) {
      try {
        var _ = config.getClientListenAddress();
        var _ = config.findMetricsAddress();
        return;
      } catch (UncheckedIOException exception) {
        LOG.warn("{}; trying again", exception.getMessage());
        Thread.sleep(LOOKUP_RETRY_DELAY);
      }
    }
  }

  /** Skips the drain, which would wait for the dead thread and needs a new one. */
  private static void handleThreadFailure(Thread thread, Throwable failure) {
    try {
      LOG.error("thread {} failed", thread.getName(), failure);
    } finally {
      if (failure instanceof Error) {
        Runtime.getRuntime().halt(1);
      }
    }
  }

  private static void stopNode(Node node, Duration drainDelay) {
    LOG.info("draining connections");
    node.closeAfterDelay(drainDelay);
    LOG.info("stopped");
  }
}
