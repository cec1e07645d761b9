package dev.currant.server;

import dev.currant.core.move.SlotMove;
import dev.currant.server.command.NodeServices;
import dev.currant.server.command.VersionNotice;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.replica.ReplicaInstance;
import java.io.IOException;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells clients of this shard's handoff, and records its end in the topology. Its thread sleeps
 * between moves.
 */
final class MoveMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MoveMonitor.class);
  private static final long CHECK_INTERVAL_NANOS = 10_000_000;
  private static final long RETRY_DELAY_NANOS = 5_000_000_000L;

  private final NodeServices services;
  private final MonitorThread thread = new MonitorThread("currant-moves", this::runCheck);

  private long notifiedVersion;

  MoveMonitor(NodeServices services) {
    this.services = services;
    services.membership().addListener(_ -> thread.unparkThread());
    thread.startThread();
  }

  @Override
  public void close() {
    thread.close();
  }

  private void runCheck() {
    NodeConfig config = services.membership().awaitConfig();
    SlotMove move = config.getTopology().findActiveMove(config.getNode().shard());
    if (move == null) {
      LockSupport.park();
      return;
    }
    try {
      checkMove(config, move);
      LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
    } catch (IOException exception) {
      LOG.warn(
          "cannot record the end of the move with epoch {}: {}",
          move.epoch(),
          exception.toString());
      LockSupport.parkNanos(RETRY_DELAY_NANOS);
    }
  }

  private void checkMove(NodeConfig config, SlotMove move) throws IOException {
    // The first request that is forwarded after the handoff must not wait for a TLS handshake.
    var _ = services.forwarder().probeShard(move.destinationShard());
    long version = services.getClientTopology().topologyVersion();
    if (version > notifiedVersion) {
      notifiedVersion = version;
      VersionNotice.notifyClients(services.ioThreads(), version);
    }
    ReplicaInstance instance = services.supervisor().getInstance();
    if (instance != null && move.equals(instance.replica().getSlotAccess().findCompletedMove())) {
      services.membership().mergeTopology(config.getTopology().completeMove(move));
    }
  }
}
