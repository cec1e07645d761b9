package dev.currant.storage.rows;

import dev.currant.core.spi.Entry;
import dev.currant.protocol.Versions;
import dev.currant.storage.io.DiskSpace;
import dev.currant.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.MutableDBOptions;
import org.rocksdb.Options;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.TableProperties;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * RocksDB without its own log. Every row is written as a merge operand, so the highest version wins
 * in any order. Thread-safe; {@link #close} waits for the calls in progress, and later calls throw.
 */
public final class RowDatabase implements AutoCloseable {
  /** Receives rows in position order. */
  public interface RowVisitor {
    /** Must not retain {@code row}. Returns false to stop. */
    boolean visitRow(StoredRow row) throws IOException;
  }

  private interface KeyVisitor {
    /** Returns false to stop. */
    boolean visitKey(RocksIterator iterator) throws IOException;
  }

  /** A use of native handles. */
  interface Operation {
    void runOperation() throws RocksDBException, IOException;
  }

  private interface Opener {
    RocksDB openHandle(Options options, String path) throws RocksDBException;
  }

  /** Adds writes to a batch. */
  interface BatchFiller {
    void fillBatch(WriteBatch batch) throws RocksDBException;
  }

  private static final String TABLE_SUFFIX = ".sst";
  private static final String LEVEL_0_FILES_PROPERTY = "rocksdb.num-files-at-level0";

  private final Path directory;
  private final DiskSpace diskSpace;
  private final RocksSettings settings;
  private final RocksDB database;
  private final CompactionControl compactions;
  private final DeadlineIndex deadlineIndex = new DeadlineIndex(this);
  private final Consumer<IOException> failureListener;
  private final ReentrantReadWriteLock closeLock = new ReentrantReadWriteLock();
  private final ReentrantReadWriteLock rowLock = new ReentrantReadWriteLock();
  private volatile boolean closing;

  private RowDatabase(
      Path directory,
      DiskSpace diskSpace,
      RocksSettings settings,
      RocksDB database,
      Consumer<IOException> failureListener) {
    this.directory = directory;
    this.diskSpace = diskSpace;
    this.settings = settings;
    this.database = database;
    this.compactions = new CompactionControl(database);
    this.failureListener = failureListener;
  }

  /**
   * Opens or creates the database. {@code failureListener} gets every later RocksDB error.
   *
   * @throws CorruptDatabaseException if the files are damaged
   */
  public static RowDatabase openDatabase(
      Path directory, boolean directIo, Consumer<IOException> failureListener) throws IOException {
    DurableFiles.createDirectory(directory);
    return openDatabase(directory, DiskSpace.findDiskSpace(directory), directIo, failureListener);
  }

  /** As the other overload, with the given measure of free space. */
  public static RowDatabase openDatabase(
      Path directory, DiskSpace diskSpace, boolean directIo, Consumer<IOException> failureListener)
      throws IOException {
    DurableFiles.createDirectory(directory);
    return openFiles(directory, diskSpace, directIo, failureListener, RocksDB::open);
  }

  /** Opens an existing database without writing to the disk. */
  public static RowDatabase openReadOnly(Path directory, DiskSpace diskSpace) throws IOException {
    return openFiles(directory, diskSpace, false, _ -> {}, RocksDB::openReadOnly);
  }

  private static RowDatabase openFiles(
      Path directory,
      DiskSpace diskSpace,
      boolean directIo,
      Consumer<IOException> failureListener,
      Opener opener)
      throws IOException {
    requireManifest(directory);
    RocksLibrary.loadLibrary();
    RocksSettings settings = new RocksSettings(directIo);
    try {
      RocksDB database = opener.openHandle(settings.getOptions(), directory.toString());
      return new RowDatabase(directory, diskSpace, settings, database, failureListener);
    } catch (RocksDBException error) {
      settings.close();
      throw convertError(directory, error);
    }
  }

  private static void requireManifest(Path directory) throws IOException {
    Path pointer = directory.resolve("CURRENT");
    if (Files.exists(pointer)) {
      // RocksDB reports this with the text of the process's locale, and without a subcode.
      String name = Files.readString(pointer, StandardCharsets.ISO_8859_1).strip();
      if (DurableFiles.listFiles(directory, "/" + name).isEmpty()) {
        throw new CorruptDatabaseException(pointer + " names no existing manifest");
      }
    } else if (!DurableFiles.listFiles(directory, TABLE_SUFFIX).isEmpty()) {
      // RocksDB would create an empty database and delete the table files.
      throw new CorruptDatabaseException(directory + " has table files but no CURRENT file");
    }
  }

  /**
   * Deletes the outputs of interrupted writes. RocksDB does so only at the end of an opening, which
   * needs free space. No writer may have the database open.
   */
  public void deleteUnfinishedFiles() throws IOException {
    RowWriter.deleteSortedFiles(directory);
    Set<Path> liveNames = new HashSet<>();
    runOperation(
        () ->
            database
                .getLiveFilesMetaData()
                .forEach(file -> liveNames.add(Path.of(file.fileName()).getFileName())));
    for (Path path : DurableFiles.listFiles(directory, TABLE_SUFFIX)) {
      if (!liveNames.contains(path.getFileName())) {
        Files.delete(path);
      }
    }
  }

  public DiskSpace getDiskSpace() {
    return diskSpace;
  }

  /** Returns an entry with version 0 for a key that was never written. */
  Entry readRow(int slot, byte[] key) throws IOException {
    long position = RowCodec.computePosition(slot, key, 0, key.length);
    byte[] storedValue = readValue(RowCodec.encodeKey(position, key, 0, key.length));
    return storedValue == null
        ? new Entry(key, null, Versions.NEVER_WRITTEN)
        : RowCodec.decodeEntry(key, storedValue, storedValue.length);
  }

  Path getDirectory() {
    return directory;
  }

  DeadlineIndex getDeadlineIndex() {
    return deadlineIndex;
  }

  RocksSettings getSettings() {
    return settings;
  }

  void writeBatch(BatchFiller filler) throws IOException {
    submitBatch(settings.getWriteOptions(), filler);
  }

  /**
   * As {@link #writeBatch}, for range deletions beside other writes. With its insert hint, RocksDB
   * 11.8 puts both kinds in one skip list, and loses some.
   */
  void writeMixedBatch(BatchFiller filler) throws IOException {
    try (WriteOptions options = new WriteOptions()) {
      submitBatch(options.setDisableWAL(true), filler);
    }
  }

  private void submitBatch(WriteOptions options, BatchFiller filler) throws IOException {
    runOperation(
        () -> {
          try (WriteBatch batch = new WriteBatch()) {
            filler.fillBatch(batch);
            runRowWrite(() -> database.write(options, batch));
          }
        });
  }

  /** Returns the lock that keeps other threads from writing or ingesting rows. */
  Lock getDeletionLock() {
    return rowLock.writeLock();
  }

  private void runRowWrite(Operation write) throws RocksDBException, IOException {
    rowLock.readLock().lock();
    try {
      write.runOperation();
    } finally {
      rowLock.readLock().unlock();
    }
  }

  /** Copies the start of a value to {@code prefix}, and returns the value's length, or -1. */
  int readValuePrefix(byte[] storedKey, byte[] prefix) throws IOException {
    int[] length = {0};
    runOperation(() -> length[0] = database.get(storedKey, prefix));
    return length[0];
  }

  /** Returns the first keys from {@code startKey} to before {@code endKey}. */
  List<byte[]> listKeys(byte[] startKey, byte[] endKey, int maxCount) throws IOException {
    List<byte[]> keys = new ArrayList<>();
    iterateRange(startKey, endKey, iterator -> keys.add(iterator.key()) && keys.size() < maxCount);
    return keys;
  }

  /**
   * Rewrites every table file without its deleted and overwritten rows. Returns false if {@link
   * #runWithoutCompactions} aborted that.
   */
  boolean compactAllFiles() throws IOException {
    return compactRange(null, null);
  }

  /** As {@link #compactAllFiles}, for the files with keys in a range. */
  boolean compactRange(byte @Nullable [] startKey, byte @Nullable [] endKey) throws IOException {
    boolean[] isComplete = {false};
    runOperation(
        () ->
            isComplete[0] =
                compactions.compactRange(
                    startKey, endKey, BottommostLevelCompaction.kForceOptimized));
    return isComplete[0];
  }

  /**
   * As {@link #compactAllFiles}, for the files with rows from the first to the last of {@code
   * slots}.
   */
  public boolean compactSlots(BitSet slots) throws IOException {
    return compactRange(
        RowCodec.encodePosition(RowCodec.getSlotPosition(slots.nextSetBit(0))),
        RowCodec.encodePosition(RowCodec.getSlotPosition(slots.length())));
  }

  /**
   * Moves the metadata out of level 0, to which each import adds files. Their automatic compaction
   * would include an imported file, and thus rewrite all rows between that one and the metadata.
   */
  public void compactMetadata() throws IOException {
    runOperation(
        () ->
            compactions.compactRange(
                RowCodec.encodePosition(RowCodec.END_POSITION),
                RowCodec.encodePosition(RowCodec.END_POSITION + 1),
                BottommostLevelCompaction.kSkip));
  }

  /** Merges each level into the next, unless {@link #runWithoutCompactions} aborts that. */
  void compactLevels() throws IOException {
    runOperation(() -> compactions.compactRange(null, null, BottommostLevelCompaction.kSkip));
  }

  /** See {@link CompactionControl#setAutomaticCompactions}. They are disabled at first. */
  void setAutomaticCompactions(boolean enabled) throws IOException {
    runOperation(() -> compactions.setAutomaticCompactions(enabled));
  }

  boolean isCompactionPending() throws IOException {
    return readProperty("rocksdb.compaction-pending") > 0;
  }

  boolean isCompacting() throws IOException {
    return readProperty("rocksdb.num-running-compactions") > 0;
  }

  /**
   * Aborts the running compactions, deletes their outputs, and starts none during the operation.
   */
  void runWithoutCompactions(Operation operation) throws IOException {
    runOperation(() -> compactions.runWithoutCompactions(operation));
  }

  void setOptions(MutableColumnFamilyOptions options) throws IOException {
    runOperation(() -> database.setOptions(options));
  }

  void setOptions(MutableDBOptions options) throws IOException {
    runOperation(() -> database.setDBOptions(options));
  }

  long getLevel0FileCount() throws IOException {
    long[] count = {0};
    runOperation(() -> count[0] = Long.parseLong(database.getProperty(LEVEL_0_FILES_PROPERTY)));
    return count[0];
  }

  /**
   * Visits the rows from {@code startPosition} to before the end. With unordered writes, a batch
   * that is being written may show in part.
   */
  public void visitRows(long startPosition, long endPosition, RowVisitor visitor)
      throws IOException {
    StoredRow row = new StoredRow();
    iterateRange(
        RowCodec.encodePosition(startPosition),
        RowCodec.encodePosition(endPosition),
        iterator -> {
          row.copyFrom(iterator);
          return visitor.visitRow(row);
        });
  }

  private void iterateRange(byte[] startKey, byte[] endKey, KeyVisitor visitor) throws IOException {
    runOperation(
        () -> {
          try (Slice upperBound = new Slice(endKey);
              ReadOptions options = new ReadOptions();
              RocksIterator iterator =
                  database.newIterator(
                      options.setFillCache(false).setIterateUpperBound(upperBound))) {
            for (iterator.seek(startKey); iterator.isValid(); iterator.next()) {
              requireOpen();
              if (!visitor.visitKey(iterator)) {
                return;
              }
            }
            iterator.status();
          }
        });
  }

  public boolean hasRows(long startPosition, long endPosition) throws IOException {
    return !listKeys(
            RowCodec.encodePosition(startPosition), RowCodec.encodePosition(endPosition), 1)
        .isEmpty();
  }

  /** Returns the lowest position in use, or 0. */
  public long findFirstPosition() throws IOException {
    long[] position = {0};
    visitRows(
        0,
        RowCodec.END_POSITION,
        row -> {
          position[0] = row.getPosition();
          return false;
        });
    return position[0];
  }

  /** Returns the highest position in use, or 0. */
  public long findLastPosition() throws IOException {
    long[] position = {0};
    runOperation(
        () -> {
          try (RocksIterator iterator = database.newIterator()) {
            iterator.seekForPrev(RowCodec.encodePosition(RowCodec.END_POSITION));
            iterator.status();
            position[0] = iterator.isValid() ? RowCodec.decodePosition(iterator.key()) : 0;
          }
        });
    return position[0];
  }

  /** Returns 0 if {@code name} was never raised. */
  public long readNumber(Metadata name) throws IOException {
    byte[] value = readValue(name.getStoredKey());
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  /** The new value becomes durable no earlier than everything written before it. */
  public void raiseNumber(Metadata name, long value) throws IOException {
    runOperation(
        () -> database.merge(settings.getWriteOptions(), name.getStoredKey(), encodeLong(value)));
  }

  public byte @Nullable [] readBytes(Metadata name) throws IOException {
    return readValue(name.getStoredKey());
  }

  public void writeBytes(Metadata name, byte[] value) throws IOException {
    runOperation(() -> database.put(settings.getWriteOptions(), name.getStoredKey(), value));
  }

  /** Makes everything written so far durable. */
  public void flushMemtables() throws IOException {
    runOperation(
        () -> {
          try (FlushOptions options = new FlushOptions()) {
            database.flush(options.setWaitForFlush(true).setAllowWriteStall(true));
          }
        });
  }

  public SnapshotFileWriter createFileWriter(Path path) throws IOException {
    SnapshotFileWriter[] writer = new SnapshotFileWriter[1];
    runOperation(() -> writer[0] = new SnapshotFileWriter(settings, path));
    return writer[0];
  }

  /** Moves finished files with disjoint key ranges into the database, durably. */
  void ingestFiles(List<Path> files) throws IOException {
    runOperation(
        () -> {
          try (IngestExternalFileOptions options = new IngestExternalFileOptions()) {
            runRowWrite(
                () ->
                    database.ingestExternalFile(
                        files.stream().map(Path::toString).toList(), options.setMoveFiles(true)));
          }
        });
  }

  long getTableFileBytes() throws IOException {
    return readProperty("rocksdb.live-sst-files-size");
  }

  List<TableProperties> listTableProperties() throws IOException {
    List<TableProperties> properties = new ArrayList<>();
    runOperation(() -> properties.addAll(database.getPropertiesOfAllTables().values()));
    return properties;
  }

  /** Returns the size of the table files and memtables. */
  public long getSizeBytes() throws IOException {
    return getTableFileBytes() + readProperty("rocksdb.cur-size-all-mem-tables");
  }

  /** As {@link #getSizeBytes}, before compression. A snapshot transfers about this much. */
  public long getUncompressedBytes() throws IOException {
    return readProperty("rocksdb.cur-size-all-mem-tables")
        + listTableProperties().stream()
            .mapToLong(file -> file.getRawKeySize() + file.getRawValueSize())
            .sum();
  }

  /** As {@link #getSizeBytes}, for the rows of {@code slots}. */
  public long estimateSizeBytes(BitSet slots) throws IOException {
    long[] sizeBytes = {0};
    runOperation(
        () -> {
          for (int firstSlot = slots.nextSetBit(0); firstSlot >= 0; ) {
            int endSlot = slots.nextClearBit(firstSlot);
            try (Slice start =
                    new Slice(RowCodec.encodePosition(RowCodec.getSlotPosition(firstSlot)));
                Slice end = new Slice(RowCodec.encodePosition(RowCodec.getSlotPosition(endSlot)))) {
              sizeBytes[0] +=
                  database
                      .getApproximateSizes(
                          List.of(new Range(start, end)),
                          SizeApproximationFlag.INCLUDE_FILES,
                          SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
            }
            firstSlot = slots.nextSetBit(endSlot);
          }
        });
    return sizeBytes[0];
  }

  /** Counts tombstones, and overwritten rows that are not yet compacted. */
  public long estimateRowCount() throws IOException {
    return readProperty("rocksdb.estimate-num-keys");
  }

  /** Ends scans and stalled writes soon, so that the threads that use the database can stop. */
  public synchronized void beginClose() {
    if (!closing) {
      closing = true;
      database.cancelAllBackgroundWork(false);
    }
  }

  @Override
  public void close() {
    beginClose();
    closeLock.writeLock().lock();
    try {
      database.close();
      settings.close();
    } finally {
      closeLock.writeLock().unlock();
    }
  }

  void runOperation(Operation operation) throws IOException {
    requireOpen();
    closeLock.readLock().lock();
    try {
      requireOpen();
      operation.runOperation();
    } catch (RocksDBException error) {
      throw reportFailure(convertError(directory, error));
    } finally {
      closeLock.readLock().unlock();
    }
  }

  /** Passes {@code failure} to the failure listener, and returns it. */
  IOException reportFailure(IOException failure) {
    if (!closing) {
      failureListener.accept(failure);
    }
    return failure;
  }

  private long readProperty(String name) throws IOException {
    long[] value = {0};
    runOperation(() -> value[0] = database.getLongProperty(name));
    return value[0];
  }

  private byte @Nullable [] readValue(byte[] storedKey) throws IOException {
    byte[][] value = new byte[1][];
    runOperation(() -> value[0] = database.get(storedKey));
    return value[0];
  }

  private void requireOpen() throws IOException {
    if (closing) {
      throw new IOException("the database in " + directory + " is closed");
    }
  }

  static byte[] encodeLong(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }

  private static IOException convertError(Path directory, RocksDBException error) {
    String message = "RocksDB failed in " + directory + ": " + error.getMessage();
    Status status = error.getStatus();
    // A failed read is an I/O error without a subcode in the Java status.
    boolean damaged =
        (status != null && status.getCode() == Status.Code.Corruption)
            || message.contains("While pread")
            || message.contains("While reading file sequentially");
    return damaged ? new CorruptDatabaseException(message, error) : new IOException(message, error);
  }
}
