package dev.currant.storage.peer;

import dev.currant.core.move.MoveTransport;
import dev.currant.core.spi.CatchUpSource;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.spi.RowBatchTransport;
import dev.currant.storage.io.DurableFiles;
import dev.currant.storage.io.StorageThreads;
import dev.currant.storage.log.WriteAheadLog;
import dev.currant.storage.rows.CachedRowStore;
import dev.currant.storage.rows.ImportProgress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Owns the threads and sockets of catch-up, batches, the donor and anti-entropy. Thread-safe. */
public final class PeerServices implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeerServices.class);

  private final WriteAheadLog log;
  private final SnapshotImport.Target target;
  private final int repairRowsPerSecond;
  private final FeatureLevel featureLevel;
  private final StorageThreads threads =
      new StorageThreads(error -> LOG.error("A transfer between replicas failed", error));
  private volatile @Nullable TcpCatchUpSource catchUpSource;
  private @Nullable TcpRowBatchTransport batchTransport;
  private volatile @Nullable TcpMoveTransport moveTransport;
  private volatile @Nullable DonorServer donorServer;
  private volatile @Nullable AntiEntropy antiEntropy;

  public PeerServices(
      CachedRowStore rowStore,
      WriteAheadLog log,
      Path importDirectory,
      int repairRowsPerSecond,
      FeatureLevel featureLevel)
      throws IOException {
    this.log = log;
    this.featureLevel = featureLevel;
    this.repairRowsPerSecond = repairRowsPerSecond;
    DurableFiles.deleteDirectory(importDirectory);
    ImportProgress importProgress = new ImportProgress(rowStore.getDatabase());
    target =
        new SnapshotImport.Target(
            rowStore,
            importProgress,
            importDirectory.resolve("catch-up"),
            new CatchUpProgress(),
            log::getPurgeState);
  }

  public synchronized CatchUpSource createCatchUpSource(PeerNetwork network) {
    if (catchUpSource != null) {
      throw new IllegalStateException("the catch-up source was already created");
    }
    TcpCatchUpSource source = new TcpCatchUpSource(bindIdentity(network), target, threads);
    catchUpSource = source;
    return source;
  }

  public synchronized RowBatchTransport createBatchTransport(PeerNetwork network) {
    if (batchTransport != null) {
      throw new IllegalStateException("the batch transport was already created");
    }
    batchTransport = new TcpRowBatchTransport(bindIdentity(network), threads);
    return batchTransport;
  }

  /** {@code shardNetworks} gives the voters of another shard by its index. */
  public synchronized MoveTransport createMoveTransport(
      PeerNetwork network, IntFunction<PeerNetwork> shardNetworks) {
    SnapshotImport.Target moveTarget =
        new SnapshotImport.Target(
            target.rowStore(),
            target.importProgress(),
            target.directory().resolveSibling("move"),
            new CatchUpProgress(),
            target.purgeState());
    TcpMoveTransport transport =
        new TcpMoveTransport(
            bindIdentity(network),
            shardIndex -> shardNetworks.apply(shardIndex).withFeatureLevel(featureLevel),
            moveTarget,
            threads);
    moveTransport = transport;
    return transport;
  }

  public synchronized void startServices(PeerNetwork network, ReplicaAccess replica)
      throws IOException {
    if (donorServer != null || threads.isStopping()) {
      throw new IllegalStateException("the peer services were already started or closed");
    }
    RepairCursor repairCursor = new RepairCursor();
    Donor donor = new Donor(target.rowStore(), log, target.importProgress(), replica, repairCursor);
    DonorServer server = new DonorServer(bindIdentity(network), donor, threads);
    donorServer = server;
    server.startServer();
    if (repairRowsPerSecond > 0) {
      AntiEntropy repair =
          new AntiEntropy(
              bindIdentity(network),
              target.rowStore().getScanner(),
              target.rowStore().getSlotCopies(),
              log,
              replica,
              repairCursor,
              threads);
      antiEntropy = repair;
      repair.startRepair(repairRowsPerSecond);
    }
  }

  /** A connection can reach a node that has since restarted on a disk of another identity. */
  private PeerNetwork bindIdentity(PeerNetwork network) {
    return network
        .withFeatureLevel(featureLevel)
        .withShardIdentity(() -> log.getPurgeState().generation().identity());
  }

  public void describeStatus(Map<String, String> status) {
    target.progress().describeStatus(status);
    if (moveTransport != null) {
      moveTransport.describeStatus(status);
    }
    if (antiEntropy != null) {
      antiEntropy.describeStatus(status);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    threads.requestStop();
    try {
      if (catchUpSource != null) {
        catchUpSource.close();
      }
      if (batchTransport != null) {
        batchTransport.close();
      }
      if (moveTransport != null) {
        moveTransport.close();
      }
      if (antiEntropy != null) {
        antiEntropy.close();
      }
      if (donorServer != null) {
        donorServer.close();
      }
    } finally {
      threads.awaitThreads();
    }
  }

  /** Returns whether a catch-up has had no disk space for a peer's snapshot. */
  public boolean hasMetFullDisk() {
    return target.progress().hasMetFullDisk();
  }

  public ImportProgress getImportProgress() {
    return target.importProgress();
  }
}
