package dev.currant.server.replica;

import dev.currant.core.ReplicaNode;
import dev.currant.core.api.Replica;
import dev.currant.core.move.MoveEnvironment;
import dev.currant.core.spi.CatchUpSource;
import dev.currant.core.spi.Clock;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.spi.ReplicaEnvironment;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.Setting;
import dev.currant.server.config.SlotMap;
import dev.currant.server.io.IoThread;
import dev.currant.storage.NodeStorage;
import dev.currant.storage.peer.PeerNetwork;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Connects a new replica to the node's clock, threads, sockets and storage. */
final class ReplicaFactory {
  private final NodeConfig config;
  private final EventLoop eventLoop;
  private final List<IoThread> ioThreads;
  private final PeerLinks links;
  private final boolean yieldsWhenSaturated;
  private final Clock clock;

  ReplicaFactory(
      NodeConfig config,
      Clock clock,
      EventLoop eventLoop,
      List<IoThread> ioThreads,
      PeerLinks links) {
    this.config = config;
    this.clock = clock;
    this.eventLoop = eventLoop;
    this.ioThreads = ioThreads;
    this.links = links;
    this.yieldsWhenSaturated = config.getSettings().getBoolean(Setting.YIELD_WHEN_SATURATED);
  }

  ReplicaLoop createLoop(Consumer<Throwable> failureListener) {
    return new ReplicaLoop(eventLoop, links.socket, clock, failureListener);
  }

  ReplicaInstance startReplica(NodeStorage storage, FeatureLevel featureLevel, ReplicaLoop loop)
      throws IOException {
    links.adoptMembers(links.getLatestConfig(), null);
    Set<Integer> readReplicaIds = links.getReadReplicaIds();
    PeerNetwork network = links.createNetwork();
    CatchUpSource catchUpSource = storage.createCatchUpSource(network);
    ReplicaEnvironment environment =
        new ReplicaEnvironment(
            clock,
            new SplittableRandom(new SecureRandom().nextLong()),
            loop,
            links.socket,
            storage.createBatchTransport(network),
            storage.getLog(),
            storage.getRowStore(),
            catchUpSource,
            featureLevel,
            storage.getCalibrationStore());
    MoveEnvironment moves =
        new MoveEnvironment(
            config.getNode().shard(),
            new SlotMap(config.getTopology()).selectInitialSlots(config.getNode().shard()),
            storage.getSlotCopies(),
            storage.createMoveTransport(network, links::createShardNetwork));
    Replica replica =
        CompletableFuture.supplyAsync(
                () -> {
                  Replica created =
                      new ReplicaNode(
                          config.getReplicaConfig(),
                          environment,
                          storage.getRecoveredState(),
                          moves);
                  created.setReadReplicaIds(readReplicaIds);
                  if (storage.isDiskLost()) {
                    created.markDiskLost();
                  }
                  ReplicaInstance.createTopologyUpdate(created, links.getLatestConfig()).run();
                  loop.attachReplica(created);
                  return created;
                },
                eventLoop)
            .join();
    ReplicaInstance started =
        new ReplicaInstance(
            replica,
            new ReplicaStorage(storage),
            loop,
            () -> yieldsWhenSaturated && ioThreads.stream().anyMatch(IoThread::isLagging),
            ioThreads.getFirst().getResources()::hasReplyBacklog);
    storage.startPeerServices(network, started);
    return started;
  }
}
