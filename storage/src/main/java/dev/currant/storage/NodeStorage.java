package dev.currant.storage;

import dev.currant.core.move.MoveTransport;
import dev.currant.core.move.SlotCopies;
import dev.currant.core.spi.CalibrationStore;
import dev.currant.core.spi.CatchUpSource;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.spi.Generation;
import dev.currant.core.spi.PurgeState;
import dev.currant.core.spi.RecoveredState;
import dev.currant.core.spi.ReplicaLog;
import dev.currant.core.spi.RowBatchTransport;
import dev.currant.core.spi.RowStore;
import dev.currant.storage.cache.RowPrefetcher;
import dev.currant.storage.io.DiskSpace;
import dev.currant.storage.io.DurableFiles;
import dev.currant.storage.io.StorageThreads;
import dev.currant.storage.log.ChangeReader;
import dev.currant.storage.log.CompletenessMarker;
import dev.currant.storage.log.LogRecovery;
import dev.currant.storage.log.WriteAheadLog;
import dev.currant.storage.peer.PeerNetwork;
import dev.currant.storage.peer.PeerServices;
import dev.currant.storage.peer.ReplicaAccess;
import dev.currant.storage.rows.CachedRowStore;
import dev.currant.storage.rows.CorruptDatabaseException;
import dev.currant.storage.rows.GenerationStore;
import dev.currant.storage.rows.RowDatabase;
import dev.currant.storage.rows.RowScanner;
import dev.currant.storage.rows.ScanPage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Everything that one incarnation of a replica keeps on disk. Thread-safe. */
public final class NodeStorage implements AutoCloseable {
  /** The node keeps this file in the data directory, possibly before the storage first opens. */
  public static final String MEMBERSHIP_FILE_NAME = "members.json";

  private static final Logger LOG = LoggerFactory.getLogger(NodeStorage.class);
  private static final long REBUILD_CHECK_INTERVAL_NANOS = 500_000_000;

  /** Closed from the most recently added. */
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  private final CachedRowStore rowStore;
  private final RecoveredState recoveredState;
  private final boolean diskLost;
  private final WriteAheadLog log;
  private final PeerServices peerServices;
  private final ChangeReader changeReader;
  private final CalibrationFile calibrationFile;
  private volatile boolean markedForDiscard;
  private volatile boolean isReadReplica;

  NodeStorage(
      StorageOptions options,
      NodeIdentity identity,
      FeatureLevel featureLevel,
      Consumer<IOException> failureListener,
      StoragePlatform platform)
      throws IOException {
    try {
      DataDirectory directory = addResource(new DataDirectory(options.dataDirectory(), identity));
      CompletenessMarker marker =
          addResource(
              new CompletenessMarker(
                  options.markerDirectory(),
                  options.dataDirectory(),
                  identity.clusterId(),
                  identity.nodeId()));
      FailureHandler failures =
          new FailureHandler(marker, directory.getDamageReportFile(), failureListener);
      DiskSpace diskSpace =
          platform.diskSpace() != null
              ? platform.diskSpace()
              : DiskSpace.findDiskSpace(options.dataDirectory());
      if (diskSpace.getUsableBytes() < DiskSpace.MAX_RESERVE_BYTES) {
        freeDiskSpace(directory, diskSpace, options.logRetentionBytes());
      }
      directory.upgradeFormat();
      RowDatabase database =
          addResource(openDatabase(directory, diskSpace, options.directIo(), failures));
      StorageThreads threads = new StorageThreads(failures);
      rowStore =
          addResource(
              new CachedRowStore(
                  database,
                  options.cacheBytes(),
                  options.hugePages(),
                  options.cacheCompression(),
                  threads,
                  state -> markForDiscard(directory, state, failures)));
      resources.push(() -> stopThreads(threads, database));
      GenerationStore generations =
          new GenerationStore(database, new InitMarker(options.dataDirectory())::deleteMarker);
      LogRecovery.RecoveredLog recovered =
          new LogRecovery(
                  directory.getLogDirectory(), rowStore, generations, marker, platform.heapBytes())
              .recoverLog(directory::quarantineDirectory);
      recoveredState = recovered.getState();
      diskLost = recovered.isDiskLost();
      WriteAheadLog.Settings settings =
          new WriteAheadLog.Settings(
              directory.getLogDirectory(),
              options.logRetentionBytes(),
              options.logRetentionNanos(),
              platform.flusher());
      log = new WriteAheadLog(settings, recovered, rowStore, marker, failures);
      resources.push(() -> closeLog(failures, threads, database));
      peerServices =
          addResource(
              new PeerServices(
                  rowStore,
                  log,
                  directory.getImportDirectory(),
                  options.repairRowsPerSecond(),
                  featureLevel));
      changeReader = new ChangeReader(log, rowStore, peerServices.getImportProgress());
      failures.attachLog(log);
      log.startThreads();
      rowStore.startWarmingCache();
      rowStore.getPurger().startThread(log::checkpointPurgeState);
      calibrationFile = new CalibrationFile(directory.getCalibrationFile(), featureLevel);
      threads.startThread("calibration", () -> calibrationFile.runWriteLoop(threads));
      if (Files.exists(directory.getOutdatedDirectory())) {
        threads.startThread("outdated-data", () -> deleteOutdatedData(directory, threads));
      }
    } catch (IOException | RuntimeException error) {
      close();
      throw error;
    }
  }

  /**
   * Opens the data directory, creating it if needed, and recovers from a crash or damage.
   *
   * @param failureListener called at most once, on any thread, when the disk fails. No batch is
   *     acknowledged afterwards. It must not block; another thread closes and reopens the storage.
   * @throws DirectoryRefusedException if trying again cannot help
   */
  public static NodeStorage openStorage(
      StorageOptions options,
      NodeIdentity identity,
      FeatureLevel featureLevel,
      Consumer<IOException> failureListener)
      throws IOException {
    try {
      return new NodeStorage(
          options, identity, featureLevel, failureListener, StoragePlatform.DEFAULT);
    } catch (CorruptDatabaseException error) {
      // The failed attempt left a damage report, so this one starts with an empty database.
      return new NodeStorage(
          options, identity, featureLevel, failureListener, StoragePlatform.DEFAULT);
    }
  }

  public RecoveredState getRecoveredState() {
    return recoveredState;
  }

  /** See {@code Replica.markDiskLost}. */
  public boolean isDiskLost() {
    return diskLost;
  }

  /**
   * Returns whether the replica stopped because the disk is behind a purge, or of another
   * generation.
   */
  public boolean isMarkedForDiscard() {
    return markedForDiscard;
  }

  public ReplicaLog getLog() {
    return log;
  }

  public CalibrationStore getCalibrationStore() {
    return calibrationFile;
  }

  public RowStore getRowStore() {
    return rowStore;
  }

  /** See {@link CachedRowStore#isWarmingAllSlots}. Thread-safe. */
  public boolean isWarmingCache(long maxAgeNanos) {
    return rowStore.isWarmingAllSlots(maxAgeNanos);
  }

  /** Creates the prefetcher of one reader thread. */
  public RowPrefetcher createPrefetcher() {
    return rowStore.createPrefetcher();
  }

  public CatchUpSource createCatchUpSource(PeerNetwork network) {
    isReadReplica = network.isReadReplica();
    return peerServices.createCatchUpSource(network);
  }

  public SlotCopies getSlotCopies() {
    return rowStore.getSlotCopies();
  }

  /** See {@link PeerServices#createMoveTransport}. */
  public MoveTransport createMoveTransport(
      PeerNetwork network, IntFunction<PeerNetwork> shardNetworks) {
    return peerServices.createMoveTransport(network, shardNetworks);
  }

  public RowBatchTransport createBatchTransport(PeerNetwork network) {
    return peerServices.createBatchTransport(network);
  }

  /** Starts to serve peers as a donor, whatever the replica's state, and for anti-entropy. */
  public void startPeerServices(PeerNetwork network, ReplicaAccess replica) throws IOException {
    peerServices.startServices(network, replica);
  }

  /**
   * Returns the visible rows among about {@code rowLimit} stored ones. Waits for the disk. A full
   * scan returns every row that exists throughout it exactly once, even if it changes replica.
   *
   * @param cursor {@code (long) firstSlot << 32}, or the previous page's next cursor
   * @param endSlot the first slot not to scan
   */
  public ScanPage scanRows(long cursor, int endSlot, int rowLimit) throws IOException {
    return rowStore.getScanner().scanRows(cursor, endSlot, rowLimit);
  }

  public RowScanner getScanner() {
    return rowStore.getScanner();
  }

  /** Returns whether no storage has been opened in {@code dataDirectory} yet. */
  public static boolean isNewDirectory(Path dataDirectory) {
    return !DataDirectory.hasIdentity(dataDirectory);
  }

  /** Throws {@link DirectoryRefusedException} if {@code dataDirectory} is another node's. */
  public static void requireOwnDirectory(Path dataDirectory, NodeIdentity identity)
      throws IOException {
    if (!isNewDirectory(dataDirectory)) {
      DataDirectory.verifyIdentity(dataDirectory, identity);
    }
  }

  public ChangeReader getChangeReader() {
    return changeReader;
  }

  /** Reads every row. Replicas with the same keys, versions and values return the same text. */
  public String computeDigest() throws IOException {
    return rowStore.getScanner().computeDigest(log.getPurgeState().bound());
  }

  /** Returns an upper estimate: it counts deleted rows and versions not yet compacted away. */
  public long estimateRowCount() throws IOException {
    return rowStore.getDatabase().estimateRowCount();
  }

  /** Returns figures named as {@code INFO} shows them. Does not wait for the disk. */
  public SequencedMap<String, String> describeStatus() {
    SequencedMap<String, String> status = new LinkedHashMap<>();
    rowStore.describeStatus(status);
    log.describeStatus(status);
    peerServices.describeStatus(status);
    return status;
  }

  /** Stop the replica first. Reads, loads and scans that are in progress fail or miss. */
  @Override
  public synchronized void close() {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception error) {
        LOG.warn("Closing the storage failed in part; the next start recovers from the log", error);
      }
    }
  }

  private void markForDiscard(DataDirectory directory, PurgeState state, FailureHandler failures) {
    try {
      Generation stored = log.getPurgeState().generation();
      boolean mayHoldLastCopies =
          !isReadReplica
              && ((stored.hasIdentity() && state.generation().identity() != stored.identity())
                  || (state.loss().isUnknownTo(stored.loss()) && log.getInstalledThrough() > 0));
      directory.markForDiscard(state, mayHoldLastCopies);
      markedForDiscard = true;
    } catch (IOException error) {
      failures.accept(error);
    }
  }

  private void deleteOutdatedData(DataDirectory directory, StorageThreads threads)
      throws IOException {
    while (threads.sleepUnlessStopping(REBUILD_CHECK_INTERVAL_NANOS)) {
      if (log.getInstalledThrough() > recoveredState.purgeState().voterClock()
          || peerServices.hasMetFullDisk()) {
        DurableFiles.deleteDirectory(directory.getOutdatedDirectory());
        return;
      }
    }
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  /** Opening the database and the log writes files, so this comes first on a full disk. */
  private static void freeDiskSpace(
      DataDirectory directory, DiskSpace diskSpace, long logRetentionBytes) throws IOException {
    DurableFiles.deleteDirectory(directory.getImportDirectory());
    if (!Files.exists(directory.getDatabaseDirectory())
        || Files.exists(directory.getDamageReportFile())) {
      return;
    }
    try (RowDatabase database =
        RowDatabase.openReadOnly(directory.getDatabaseDirectory(), diskSpace)) {
      database.deleteUnfinishedFiles();
      LogRecovery.trimClosedLog(directory.getLogDirectory(), logRetentionBytes, database);
    } catch (IOException error) {
      LOG.warn("Cannot free disk space before the start: {}", error.getMessage());
    }
  }

  private static RowDatabase openDatabase(
      DataDirectory directory, DiskSpace diskSpace, boolean directIo, FailureHandler failures)
      throws IOException {
    if (!Files.exists(directory.getDamageReportFile())) {
      try {
        return RowDatabase.openDatabase(
            directory.getDatabaseDirectory(), diskSpace, directIo, failures);
      } catch (CorruptDatabaseException error) {
        LOG.error("The database is damaged: {}", error.getMessage());
      }
    }
    directory.quarantineDirectory(directory.getDatabaseDirectory());
    return RowDatabase.openDatabase(
        directory.getDatabaseDirectory(), diskSpace, directIo, failures);
  }

  private void closeLog(FailureHandler failures, StorageThreads threads, RowDatabase database)
      throws IOException {
    log.requestStop();
    try {
      if (!failures.hasFailed()) {
        log.writeCheckpoint();
      }
    } finally {
      stopThreads(threads, database);
      log.closeLog();
    }
  }

  private static void stopThreads(StorageThreads threads, RowDatabase database) {
    threads.requestStop();
    database.beginClose();
    threads.awaitThreads();
  }
}
