package dev.currant.server;

import dev.currant.core.move.SlotMove;
import dev.currant.server.command.NodeServices;
import dev.currant.server.command.VersionNotice;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.replica.ReplicaInstance;
import java.io.IOException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells clients of this shard's handoff, and records its end in the topology. It schedules no check
 * between moves.
 */
final class MoveMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(MoveMonitor.class);
  private static final long CHECK_INTERVAL_NANOS = 10_000_000;
  private static final long RETRY_DELAY_NANOS = 5_000_000_000L;

  private final NodeServices services;
  private final ScheduledExecutorService scheduler;

  // Owned by the scheduler's thread.
  private boolean checking;
  private long notifiedVersion;

  MoveMonitor(NodeServices services, ScheduledExecutorService scheduler) {
    this.services = services;
    this.scheduler = scheduler;
  }

  void startMonitor() {
    services.membership().addListener(_ -> scheduler.execute(this::resumeChecks));
    scheduler.execute(this::resumeChecks);
  }

  private void resumeChecks() {
    if (!checking) {
      runCheck();
    }
  }

  private void runCheck() {
    NodeConfig config = services.membership().awaitConfig();
    SlotMove move = config.getTopology().findActiveMove(config.getNode().shard());
    checking = move != null;
    if (move == null) {
      return;
    }
    long delayNanos = CHECK_INTERVAL_NANOS;
    try {
      checkMove(config, move);
    } catch (IOException exception) {
      LOG.warn(
          "cannot record the end of the move with epoch {}: {}",
          move.epoch(),
          exception.toString());
      delayNanos = RETRY_DELAY_NANOS;
    }
    var _ = scheduler.schedule(this::runCheck, delayNanos, TimeUnit.NANOSECONDS);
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
