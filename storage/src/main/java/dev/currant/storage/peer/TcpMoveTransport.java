package dev.currant.storage.peer;

import dev.currant.core.move.MoveTransport;
import dev.currant.core.move.SlotMove;
import dev.currant.core.spi.CatchUpSource;
import dev.currant.core.spi.PurgeState;
import dev.currant.protocol.Slots;
import dev.currant.storage.io.StorageThreads;
import dev.currant.storage.rows.CachedRowStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs each fetch of a move on a thread of its own. Thread-safe. */
final class TcpMoveTransport implements MoveTransport, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TcpMoveTransport.class);

  /**
   * The source purges nothing new during a move, and this shard's purges do not concern its rows.
   */
  private static final PurgeState ACCEPTS_ALL_ROWS = new PurgeState(Long.MAX_VALUE, 0, 0, 0, true);

  /** A handoff waits at most this long for the cache, into which the reads then move at once. */
  private static final long MAX_WARMING_NANOS = 5_000_000_000L;

  private static final long WARMING_CHECK_NANOS = 20_000_000;

  private interface Transfer {
    void runTransfer(OpenConnections connections) throws IOException;
  }

  private final PeerNetwork network;
  private final IntFunction<PeerNetwork> shardNetworks;
  private final SnapshotImport.Target peerTarget;
  private final SnapshotImport.Target sourceTarget;
  private final CachedRowStore rowStore;
  private final StorageThreads threads;
  private final MoveMessenger messenger;
  private final Set<OpenConnections> runningFetches = ConcurrentHashMap.newKeySet();

  /** Makes a fetch wait for a cancelled one that is still importing files. */
  private final Object fetchLock = new Object();

  private volatile @Nullable ChangeFollower follower;
  private volatile long missingDiskBytes;

  /**
   * The source's attempt at the last deletion since a copy, or -1. Guarded by {@link #fetchLock}.
   */
  private int deletionAttempt = -1;

  TcpMoveTransport(
      PeerNetwork network,
      IntFunction<PeerNetwork> shardNetworks,
      SnapshotImport.Target target,
      StorageThreads threads) {
    this.network = network;
    this.shardNetworks = shardNetworks;
    this.peerTarget = target;
    this.rowStore = target.rowStore();
    this.sourceTarget =
        new SnapshotImport.Target(
            rowStore,
            target.importProgress(),
            target.directory(),
            target.progress(),
            () -> ACCEPTS_ALL_ROWS);
    this.threads = threads;
    this.messenger = new MoveMessenger(shardNetworks, threads);
  }

  @Override
  public void sendMessage(int shardIndex, int voterIndex, byte[] message) {
    messenger.sendMessage(shardIndex, voterIndex, message);
  }

  @Override
  public CatchUpSource.Fetch fetchSnapshot(
      SlotMove move, int lossSequence, BitSet slots, int donorIndex, Listener listener) {
    closeFollower();
    return startFetch(
        shardNetworks.apply(move.sourceShard()),
        listener,
        connections -> {
          SnapshotOrigin origin = new SnapshotOrigin(rowStore.getSlotCopies(), move, lossSequence);
          new SnapshotImport(sourceTarget, connections, donorIndex, origin, _ -> {})
              .importSlots(
                  requestPlan(connections, donorIndex, slots, origin, move),
                  slots,
                  (imported, clocks) ->
                      listener.recordImport(
                          imported,
                          imported.stream().mapToLong(slot -> clocks[slot]).min().orElseThrow()));
          warmCache(connections, donorIndex, move.slots());
        });
  }

  @Override
  public CatchUpSource.Fetch fetchPeerCopy(BitSet slots, int donorIndex, Listener listener) {
    return startFetch(
        network,
        listener,
        connections -> {
          SnapshotOrigin origin = new SnapshotOrigin(rowStore.getSlotCopies(), _ -> {});
          new SnapshotImport(peerTarget, connections, donorIndex, origin, _ -> {})
              .importSlots(
                  requestPlan(connections, donorIndex, slots, origin, null), slots, (_, _) -> {});
          listener.recordPeerManifest(origin.getDonorManifest());
          rowStore.startWarmingCache(slots);
        });
  }

  @Override
  public CatchUpSource.Fetch fetchChanges(
      SlotMove move, int lossSequence, long sinceClock, int donorIndex, Listener listener) {
    ChangeFollower last = follower;
    if (last == null || !last.canContinue(move, donorIndex)) {
      closeFollower();
      last = new ChangeFollower(shardNetworks.apply(move.sourceShard()), move, donorIndex);
      follower = last;
    }
    ChangeFollower current = last;
    threads.startThread(
        "move-changes",
        () -> runFetch(() -> current.fetchChanges(lossSequence, sinceClock, listener), listener));
    return current::close;
  }

  void describeStatus(Map<String, String> status) {
    peerTarget.progress().describeTotals("move_copied", status);
    status.put("move_missing_disk_bytes", Long.toString(missingDiskBytes));
  }

  @Override
  public void close() {
    messenger.close();
    runningFetches.forEach(OpenConnections::close);
    closeFollower();
  }

  private void closeFollower() {
    ChangeFollower last = follower;
    if (last != null) {
      last.close();
    }
  }

  private CatchUpSource.Fetch startFetch(
      PeerNetwork donorNetwork, Listener listener, Transfer transfer) {
    OpenConnections connections = new OpenConnections(donorNetwork);
    runningFetches.add(connections);
    StorageThreads.Task task =
        () -> {
          try (connections) {
            synchronized (fetchLock) {
              transfer.runTransfer(connections);
            }
          } finally {
            runningFetches.remove(connections);
          }
        };
    threads.startThread("move-copy", () -> runFetch(task, listener));
    return connections::close;
  }

  private static void runFetch(StorageThreads.Task task, Listener listener) {
    try {
      task.runTask();
      listener.completeFetch();
    } catch (LossSequenceException mismatch) {
      listener.reportLossSequence(mismatch.donorSequence);
    } catch (IOException | RuntimeException error) {
      LOG.debug("A fetch of moved rows failed", error);
      listener.failFetch(error.toString());
    }
  }

  /** {@code move} is null if the donor is a peer. */
  private SnapshotPlan requestPlan(
      OpenConnections connections,
      int donorIndex,
      BitSet slots,
      SnapshotOrigin origin,
      @Nullable SlotMove move)
      throws IOException {
    try (FrameConnection connection = connections.connectToPeer(donorIndex)) {
      byte[] encodedSlots = slots.toByteArray();
      connection.sendFrame(
          FrameType.SIZE_REQUEST,
          FrameConnection.allocateFrame(2 * Integer.BYTES + encodedSlots.length)
              .putInt(origin.getMoveEpoch())
              .putInt(origin.getLossSequence())
              .put(encodedSlots));
      ByteBuffer sizes = connection.receiveFrame().requireType(FrameType.SIZE);
      long sizeBytes = sizes.getLong();
      long copyBytes = sizes.getLong();
      int sourceAttempt = Math.toIntExact(sizes.getLong());
      if (move == null) {
        copyBytes -= rowStore.getDatabase().estimateSizeBytes(slots);
      } else if (deletionAttempt != sourceAttempt && computeMissingBytes(copyBytes) > 0) {
        // A restarted member copies again. The donor has just confirmed that it has the rows.
        connections.requireOpen();
        rowStore
            .getSlotCopies()
            .deleteUnfinishedRows(move, origin.getLossSequence(), sourceAttempt, slots);
        deletionAttempt = sourceAttempt;
      }
      requireDiskSpace(copyBytes);
      deletionAttempt = -1;
      return new SnapshotPlan(0, slots.nextSetBit(0), slots.length() - 1, sizeBytes);
    }
  }

  /** All members copy at once, so partial copies would take the space of the shard's own writes. */
  private void requireDiskSpace(long copyBytes) throws IOException {
    missingDiskBytes = computeMissingBytes(copyBytes);
    if (missingDiskBytes > 0) {
      throw new IOException(
          "the moved rows, about %d MB, do not fit into the free space of data_directory"
              .formatted(copyBytes / 1_000_000));
    }
  }

  private long computeMissingBytes(long copyBytes) throws IOException {
    long usableBytes = rowStore.getDatabase().getDiskSpace().getUsableBytes();
    return Math.max(0, copyBytes + SnapshotImport.computeReserveBytes(usableBytes) - usableBytes);
  }

  private void warmCache(OpenConnections connections, int donorIndex, BitSet slots)
      throws IOException {
    rowStore.startWarmingCache(slots);
    rowStore.startLoadingHotRows(
        visitor ->
            HotKeyTransfer.receiveKeys(
                connections,
                donorIndex,
                key -> !slots.get(Slots.computeSlot(key)) || visitor.visitKey(key)));
    while (rowStore.isWarmingCache(MAX_WARMING_NANOS)
        && threads.sleepUnlessStopping(WARMING_CHECK_NANOS)) {
      connections.requireOpen();
    }
  }
}
