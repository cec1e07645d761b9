package dev.currant.storage.log;

import dev.currant.core.move.SlotCopies;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Generation;
import dev.currant.core.spi.LogBatch;
import dev.currant.core.spi.PurgeState;
import dev.currant.core.spi.RecoveredState;
import dev.currant.storage.io.CorruptDataException;
import dev.currant.storage.io.DurableFiles;
import dev.currant.storage.io.EntryCodec;
import dev.currant.storage.rows.CachedRowStore;
import dev.currant.storage.rows.GenerationStore;
import dev.currant.storage.rows.Metadata;
import dev.currant.storage.rows.RowCodec;
import dev.currant.storage.rows.RowDatabase;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings the row store up to date with the log, and decides what the disk may claim. */
public final class LogRecovery {
  /** Moves a damaged directory to where nothing reads or deletes it. */
  public interface Quarantine {
    void quarantineDirectory(Path directory) throws IOException;
  }

  /** The outcome: the replica's state, and the log that {@link WriteAheadLog} continues. */
  public static final class RecoveredLog {
    private final RecoveredState state;
    private final LogScan scan;
    private final GenerationStore generations;
    private final boolean isBehindMarker;

    private RecoveredLog(
        RecoveredState state, LogScan scan, GenerationStore generations, boolean isBehindMarker) {
      this.isBehindMarker = isBehindMarker;
      this.state = state;
      this.scan = scan;
      this.generations = generations;
    }

    public RecoveredState getState() {
      return state;
    }

    /**
     * Returns whether the log is an old copy, or has no verified batch from after a finished
     * recovery.
     */
    public boolean isDiskLost() {
      return isBehindMarker || !scan.hasCompleteBatch();
    }

    GenerationStore getGenerations() {
      return generations;
    }

    LogScan getScan() {
      return scan;
    }
  }

  private interface EntryDecoder {
    List<Entry> decodeEntries(ByteBuffer source) throws CorruptDataException;
  }

  private record EntryId(ByteBuffer key, long version, boolean isReservation) {
    EntryId(Entry entry) {
      this(ByteBuffer.wrap(entry.getKey()), entry.getVersion(), entry.isReservation());
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);

  /** Distinguishes a database that belongs to the log from a newly created one. */
  private static final long INITIAL_CHECKPOINT_CLOCK = 1;

  /** The replica copies a pending entry to the log and twice to each stream, and needs headroom. */
  private static final int PENDING_COPY_COUNT = 8;

  private final Path directory;
  private final Path replacementDirectory;
  private final CachedRowStore rowStore;
  private final RowDatabase database;
  private final GenerationStore generations;
  private final CompletenessMarker marker;
  private final long maxPendingBytes;
  private long pendingBytes;
  private boolean omitsPendingEntries;

  /** Describes an entry that has a valid checksum, but cannot be decoded. */
  private @Nullable String decodingFailure;

  public LogRecovery(
      Path directory,
      CachedRowStore rowStore,
      GenerationStore generations,
      CompletenessMarker marker,
      long maxPendingBytes) {
    this.maxPendingBytes = maxPendingBytes;
    this.directory = directory;
    this.replacementDirectory = directory.resolveSibling(directory.getFileName() + ".new");
    this.rowStore = rowStore;
    this.database = rowStore.getDatabase();
    this.generations = generations;
    this.marker = marker;
  }

  /**
   * Applies the size limits of the log without writing a file, so that a node on a full disk gets
   * the space that its start needs. {@code database} may be read-only.
   */
  public static void trimClosedLog(Path directory, long retentionBytes, RowDatabase database)
      throws IOException {
    SpareSegments.deleteSpares(directory);
    long checkpointClock = database.readNumber(Metadata.CHECKPOINT_CLOCK);
    LogScan scan = LogScan.scanLog(directory, checkpointClock, LogRetention.BASE_RETENTION_BYTES);
    // After damage, every batch from the last trusted one on stays for the recovery.
    LogIndex index = new LogIndex(scan.getSegments(), scan.getLastBatchBeforeDamage());
    long sizeBytes = scan.getSegments().isEmpty() ? 0 : index.getView().getBytesAfter(0);
    while (sizeBytes > retentionBytes || LogRetention.isDiskShort(sizeBytes, database)) {
      LogIndex.SizedSegment removed = index.removeOldestSegment(checkpointClock);
      if (removed == null) {
        return;
      }
      SpareSegments.deleteSegment(removed.segment().path());
      sizeBytes -= removed.sizeBytes();
    }
  }

  /** Safe to interrupt at any step and run again. */
  public RecoveredLog recoverLog(Quarantine quarantine) throws IOException {
    if (!Files.exists(directory) && Files.exists(replacementDirectory)) {
      DurableFiles.renameFile(replacementDirectory, directory);
    }
    DurableFiles.createDirectory(directory);
    long checkpointClock = database.readNumber(Metadata.CHECKPOINT_CLOCK);
    LogScan scan = LogScan.scanLog(directory, checkpointClock, LogRetention.BASE_RETENTION_BYTES);
    if (isLogOfAnotherGeneration(scan)) {
      LOG.error("The log is of another generation than the rows, and is not replayed");
      quarantine.quarantineDirectory(directory);
      DurableFiles.createDirectory(directory);
      scan = LogScan.scanLog(directory, checkpointClock, LogRetention.BASE_RETENTION_BYTES);
    }
    PurgeState purgeState =
        scan.getPurgeState()
            .mergeState(rowStore.getPurger().getAppliedState())
            .mergeState(PurgeState.NONE.replaceGeneration(generations.getGeneration()));
    generations.writeGeneration(purgeState.generation(), scan.hasCompleteBatch());
    boolean lacksRows = isDatabaseBehindLog(scan, checkpointClock);
    String damage =
        lacksRows
            ? "the database may lack rows that the log does not hold"
            : findDamage(scan, checkpointClock);
    boolean diskComplete = damage == null && isProvenComplete(scan);
    marker.recordClock(diskComplete ? scan.getLastClock() : 0);

    LogBatchHeader trustedBatch = scan.getLastBatchBeforeDamage();
    List<Entry> pendingEntries = replayLog(scan, checkpointClock, trustedBatch);
    if (damage == null && (decodingFailure != null || omitsPendingEntries)) {
      damage =
          decodingFailure != null
              ? decodingFailure
              : "its pending entries exceed the limit of " + maxPendingBytes + " bytes of heap";
      diskComplete = false;
      marker.recordClock(0);
    }
    long visibleThrough =
        Math.max(
            lacksRows || decodingFailure != null ? 0 : trustedBatch.visibleThrough(),
            database.readNumber(Metadata.CHECKPOINT_VISIBLE_THROUGH));
    long clock =
        Math.max(
            Math.max(scan.getLastClock(), marker.getHighestClock()),
            Math.max(
                checkpointClock == INITIAL_CHECKPOINT_CLOCK ? 0 : checkpointClock,
                database.readNumber(Metadata.MAX_VERSION)));
    boolean hasShardData = generations.hasShardData() || visibleThrough > 0;
    // The current format stores an identity before anything else.
    if (!purgeState.generation().hasIdentity()
        && (hasShardData
            || !purgeState.hasIdentityOnly()
            || !pendingEntries.isEmpty()
            || hasRows())) {
      purgeState = purgeState.replaceIdentity(Generation.UPGRADED_IDENTITY);
    }
    generations.writeGeneration(purgeState.generation(), hasShardData);
    if (damage != null && visibleThrough < purgeState.voterClock()) {
      // The rows may lack deletes whose tombstones no donor has. With only the purges that they
      // have seen, an intact voter's first packet shows that, and the disk is discarded.
      purgeState =
          PurgeState.NONE
              .replaceGeneration(purgeState.generation())
              .replaceProposal(purgeState.proposal())
              .mergeState(rowStore.getPurger().getAppliedState());
    }
    if (damage != null) {
      LOG.error("The disk is damaged and this node will catch up from its peers: {}", damage);
      clock++;
      replaceLog(
          new LogBatch(clock, visibleThrough, clock, false, pendingEntries, List.of()), quarantine);
      scan = LogScan.scanLog(directory, checkpointClock, Long.MAX_VALUE);
    } else if (!scan.getSegments().isEmpty()) {
      // A killed process can leave its last record written but not flushed.
      DurableFiles.syncPath(scan.getSegments().getLast().path());
    }
    boolean needsCheckpoint = damage != null || checkpointClock == 0;
    if (needsCheckpoint) {
      database.raiseNumber(
          Metadata.CHECKPOINT_CLOCK, Math.max(INITIAL_CHECKPOINT_CLOCK, scan.getLastClock()));
    }
    LogScan.clearFullScanRequest(directory);
    rowStore.getLogBinding().bindLog(directory);
    if (needsCheckpoint) {
      database.flushMemtables();
    }
    if (!diskComplete) {
      marker.setIsolationClock(0);
    }
    return new RecoveredLog(
        new RecoveredState(
            clock,
            visibleThrough,
            diskComplete,
            pendingEntries,
            purgeState,
            hasShardData,
            marker.getIsolationClock()),
        scan,
        generations,
        scan.getLastClock() < marker.getHighestClock());
  }

  /**
   * Detects a log and a database from different copies of the data directory. The database stores
   * each generation first, so after a crash its own log can have the previous one.
   */
  private boolean isLogOfAnotherGeneration(LogScan scan) throws IOException {
    Generation logGeneration = scan.getPurgeState().generation();
    Generation rowGeneration = generations.getGeneration();
    if (!rowGeneration.hasIdentity()) {
      return logGeneration.hasIdentity() && hasRows();
    }
    return (logGeneration.hasIdentity() && logGeneration.identity() != rowGeneration.identity())
        || logGeneration.isAfter(rowGeneration)
        || (scan.getLastClock() > 0
            && !logGeneration.loss().equals(rowGeneration.loss())
            && !rowStore.getLogBinding().matchesLog(directory));
  }

  private boolean hasRows() throws IOException {
    rowStore.writeInstalledRows();
    return database.hasRows(0, RowCodec.END_POSITION);
  }

  private static @Nullable String findDamage(LogScan scan, long checkpointClock) {
    if (scan.getLastBatch().clock() != 0
        && scan.getLastBatch().oldestPendingClock() <= scan.getDeletedThrough()) {
      return "the log lacks the segment of its oldest pending entry";
    }
    if (scan.getDamage() == null
        && checkpointClock > Math.max(INITIAL_CHECKPOINT_CLOCK, scan.getLastClock())) {
      return "the log ends before the database's checkpoint at clock " + checkpointClock;
    }
    return scan.getDamage();
  }

  private boolean isDatabaseBehindLog(LogScan scan, long checkpointClock) {
    return scan.getLastClock() > 0
        && (checkpointClock == 0
            || checkpointClock < scan.getDeletedThrough()
            || !rowStore.getLogBinding().matchesLog(directory));
  }

  /** The marker lags by one batch if the process died between the flush and the marker's update. */
  private boolean isProvenComplete(LogScan scan) {
    long markerClock = marker.getLastClock();
    return markerClock != 0
        && (markerClock == scan.getLastClock() || markerClock == scan.getPreviousClock())
        && scan.getLastBatch().diskComplete();
  }

  /** Installs the committed entries after the checkpoint, and returns the entries still pending. */
  private List<Entry> replayLog(LogScan scan, long checkpointClock, LogBatchHeader trustedBatch)
      throws IOException {
    long firstClock = Math.min(checkpointClock + 1, trustedBatch.oldestPendingClock());
    Map<EntryId, Entry> pendingEntries = new LinkedHashMap<>();
    List<Segment> segments = scan.getSegments();
    // Only a log that is known to be damaged may lose a record here.
    Consumer<IOException> readFailureListener = scan.getDamage() == null ? null : _ -> {};
    for (int index = 0; index < segments.size(); index++) {
      if (index + 1 < segments.size() && segments.get(index + 1).previousClock() < firstClock) {
        continue;
      }
      long salt = segments.get(index).salt();
      try (SegmentReader reader =
          new SegmentReader(segments.get(index).path(), readFailureListener)) {
        for (LogRecord record; (record = reader.searchRecord(salt)) != null; ) {
          long clock = record.getHeader().clock();
          if (clock >= trustedBatch.oldestPendingClock()) {
            for (Entry entry :
                decodeEntries(EntryCodec::readPendingEntries, record.getPendingEntries())) {
              addPendingEntry(entry, pendingEntries);
            }
          }
          if (clock >= firstClock) {
            List<Entry> committedEntries =
                decodeEntries(EntryCodec::readEntries, record.getCommittedEntries());
            removePendingEntries(committedEntries, pendingEntries);
            // The tombstone above an entry from before the checkpoint may have been purged.
            if (clock > checkpointClock) {
              installEntries(committedEntries);
            }
          }
        }
      }
    }
    return List.copyOf(pendingEntries.values());
  }

  /** Returns no entries, and sets {@link #decodingFailure}, if any of them is invalid. */
  private List<Entry> decodeEntries(EntryDecoder decoder, ByteBuffer source) {
    try {
      return decoder.decodeEntries(source);
    } catch (CorruptDataException error) {
      decodingFailure = "a record of the log cannot be decoded: " + error.getMessage();
      return List.of();
    }
  }

  /** Keeps the oldest entries. A replica logs its recovered votes before any other entry. */
  private void addPendingEntry(Entry entry, Map<EntryId, Entry> pendingEntries) {
    EntryId id = new EntryId(entry);
    if (pendingEntries.containsKey(id)) {
      return;
    }
    if (pendingBytes < maxPendingBytes) {
      pendingEntries.put(id, entry);
      pendingBytes += computeHeapBytes(entry);
    } else {
      omitsPendingEntries = true;
    }
  }

  private void removePendingEntries(List<Entry> entries, Map<EntryId, Entry> pendingEntries) {
    for (Entry entry : entries) {
      removePendingEntry(entry, pendingEntries);
      if (entry.isResult()) {
        removePendingEntry(
            Entry.createReservation(entry.getKey(), entry.getVersion()), pendingEntries);
      }
    }
  }

  private void removePendingEntry(Entry entry, Map<EntryId, Entry> pendingEntries) {
    if (!pendingEntries.isEmpty() && pendingEntries.remove(new EntryId(entry)) != null) {
      pendingBytes -= computeHeapBytes(entry);
    }
  }

  private static long computeHeapBytes(Entry entry) {
    return (long) PENDING_COPY_COUNT * entry.getSizeBytes();
  }

  private void installEntries(List<Entry> entries) throws IOException {
    SlotCopies copies = rowStore.getSlotCopies();
    entries.stream().filter(Entry::isControl).forEach(copies::installControlRow);
    copies.awaitDeletion();
    for (Entry entry : entries) {
      if (!entry.isControl() && !copies.getManifest().isObsolete(entry)) {
        rowStore.installRow(entry, (previousVersion, history, version) -> 0);
      }
    }
    if (rowStore.isBacklogged()) {
      rowStore.writeInstalledRows();
    }
  }

  /** Replaces the log by one that holds only {@code batch} and can replay nothing earlier. */
  private void replaceLog(LogBatch batch, Quarantine quarantine) throws IOException {
    rowStore.writeInstalledRows();
    database.flushMemtables();
    DurableFiles.deleteDirectory(replacementDirectory);
    DurableFiles.createDirectory(replacementDirectory);
    rowStore.getLogBinding().copyToken(replacementDirectory);
    try (SegmentWriter writer =
        new SegmentWriter(replacementDirectory, 0, batch.clock() - 1, null)) {
      writer.writeBatch(batch);
      writer.flushRecords(FileFlusher.FDATASYNC);
    }
    quarantine.quarantineDirectory(directory);
    DurableFiles.renameFile(replacementDirectory, directory);
  }
}
