package dev.currant.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.move.SlotAccess;
import dev.currant.core.spi.CatchUpSource;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.spi.LogBatch;
import dev.currant.core.spi.PurgeState;
import dev.currant.core.spi.Row;
import dev.currant.core.spi.RowBatch;
import dev.currant.storage.io.DiskSpace;
import dev.currant.storage.io.DurableFiles;
import dev.currant.storage.log.FileFlusher;
import dev.currant.storage.peer.PeerNetwork;
import dev.currant.storage.peer.ReplicaAccess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** A storage driven as a replica drives it. Versions and batch clocks come from a shared clock. */
final class TestNode implements AutoCloseable, ReplicaAccess {
  final Map<Long, RowBatch> stagedBatches = new ConcurrentHashMap<>();
  static final int TIMEOUT_SECONDS = 60;

  final Path dataDirectory;
  final Path markerDirectory;
  final AtomicLong clock;
  FeatureLevel featureLevel = FeatureLevel.createFixed(FeatureLevel.NEWEST);
  long cacheBytes = 8 << 20;
  long logRetentionBytes = StorageOptions.DEFAULT_LOG_RETENTION_BYTES;
  long logRetentionNanos;
  boolean directIo;
  int repairRowsPerSecond;
  FileFlusher flusher = FileFlusher.FDATASYNC;
  DiskSpace diskSpace;
  long heapBytes = StoragePlatform.DEFAULT.heapBytes();
  NodeStorage storage;
  CatchUpSource catchUpSource;
  CompletableFuture<IOException> failure;

  /** While set, batches do not advance {@code visibleThrough}, as during a catch-up. */
  volatile boolean lagging;

  volatile PurgeState purgeState = PurgeState.NONE;

  /** When false, the node is left as if it had crashed just before the end of its fetch. */
  volatile boolean appliesFetchResult = true;

  private final String nodeId;
  private long visibleThrough;

  TestNode(Path root, String nodeId, AtomicLong clock) {
    this.dataDirectory = root.resolve(nodeId);
    this.markerDirectory = root.resolve("markers");
    this.nodeId = nodeId;
    this.clock = clock;
  }

  static NodeIdentity createIdentity(String nodeId) {
    return new NodeIdentity("cluster", nodeId, 3, 2, 7);
  }

  static byte[] createKey(int keyIndex) {
    return ("item:" + keyIndex).getBytes(UTF_8);
  }

  /** The value is determined by the version, so that any mix of two writes is detected. */
  static Entry createEntry(int keyIndex, long version, int valueBytes) {
    byte[] value = new byte[valueBytes];
    // The disk space of a row equals its size only if it does not compress.
    new SplittableRandom(version).nextBytes(value);
    return new Entry(createKey(keyIndex), value, version);
  }

  static void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime()).as("time while waiting").isLessThan(deadlineNanos);
      LockSupport.parkNanos(2_000_000);
    }
  }

  static <T> T awaitResult(CompletableFuture<T> future) {
    return future.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
  }

  static void copyDirectory(Path source, Path target) throws IOException {
    DurableFiles.deleteDirectory(target);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    } catch (NoSuchFileException exception) {
      // A running node has deleted a file since the listing.
      if (Files.notExists(source)) {
        throw exception;
      }
      copyDirectory(source, target);
    }
  }

  StorageOptions createOptions() {
    return new StorageOptions(
        dataDirectory,
        markerDirectory,
        cacheBytes,
        logRetentionBytes,
        logRetentionNanos,
        /* hugePages= */ true,
        /* cacheCompression= */ true,
        directIo,
        repairRowsPerSecond);
  }

  void openStorage() throws IOException {
    failure = new CompletableFuture<>();
    NodeIdentity identity = createIdentity(nodeId);
    StoragePlatform platform = new StoragePlatform(flusher, diskSpace, heapBytes);
    storage =
        platform.equals(StoragePlatform.DEFAULT)
            ? NodeStorage.openStorage(createOptions(), identity, featureLevel, failure::complete)
            : new NodeStorage(createOptions(), identity, featureLevel, failure::complete, platform);
    visibleThrough = storage.getRecoveredState().visibleThrough();
    purgeState = storage.getRecoveredState().purgeState();
    clock.accumulateAndGet(storage.getRecoveredState().clock(), Math::max);
  }

  void joinNetwork(PeerNetwork network) throws IOException {
    catchUpSource = storage.createCatchUpSource(network);
    storage.startPeerServices(network, this);
  }

  void restartStorage() throws IOException {
    storage.close();
    openStorage();
  }

  synchronized long getVisibleThrough() {
    return visibleThrough;
  }

  synchronized void raiseVisibleThrough(long value) {
    visibleThrough = Math.max(visibleThrough, value);
    saveEntries(List.of());
  }

  List<Entry> createEntries(int firstKeyIndex, int count, int valueBytes) {
    List<Entry> entries = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      entries.add(createEntry(firstKeyIndex + index, clock.incrementAndGet(), valueBytes));
    }
    return entries;
  }

  CompletableFuture<Void> submitBatch(LogBatch batch) {
    CompletableFuture<Void> durable = new CompletableFuture<>();
    storage.getLog().appendBatch(batch, () -> durable.complete(null));
    return durable;
  }

  /** Logs and installs {@code entries}, and returns the batch's clock. */
  synchronized long saveEntries(List<Entry> entries) {
    long batchClock = clock.incrementAndGet();
    visibleThrough = lagging ? visibleThrough : batchClock;
    awaitResult(
        submitBatch(
            new LogBatch(
                batchClock, visibleThrough, batchClock, true, List.of(), entries, purgeState)));
    entries.forEach(this::installEntry);
    waitUntil(() -> !storage.getRowStore().isBacklogged());
    return batchClock;
  }

  void saveKeys(int firstKeyIndex, int count, int valueBytes) {
    for (int offset = 0; offset < count; offset += 500) {
      saveEntries(createEntries(firstKeyIndex + offset, Math.min(500, count - offset), valueBytes));
    }
    saveEntries(List.of());
  }

  void installEntry(Entry entry) {
    storage.getRowStore().installRow(entry, (previous, history, version) -> history + 1);
  }

  Row readRow(int keyIndex) {
    byte[] key = createKey(keyIndex);
    Row row = new Row();
    if (storage.getRowStore().readCachedRow(key, 0, key.length, row)) {
      return row;
    }
    CompletableFuture<Row> loaded = new CompletableFuture<>();
    storage.getRowStore().loadRow(key, loaded::complete);
    return awaitResult(loaded);
  }

  long getFigure(String name) {
    return Long.parseLong(storage.describeStatus().get(name));
  }

  String computeDigest() {
    try {
      return storage.computeDigest();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** Completes with the donor's {@code visibleThrough}, or fails with the fetch's reason. */
  CompletableFuture<Long> fetchRows(int donorIndex) {
    CompletableFuture<Long> result = new CompletableFuture<>();
    CatchUpSource.Listener listener =
        new CatchUpSource.Listener() {
          private long observedClock;

          @Override
          public void observeDonorClock(long donorClock) {
            observedClock = Math.max(observedClock, donorClock);
          }

          @Override
          public void deliverRows(List<Entry> rows, Runnable onAccepted) {
            repairRows(rows, observedClock, 0, onAccepted);
          }

          @Override
          public void completeFetch(long donorVisibleThrough, long donorPurgeBound) {
            raiseVisibleThrough(appliesFetchResult ? donorVisibleThrough : 0);
            result.complete(donorVisibleThrough);
          }

          @Override
          public void failFetchForOutdatedRows(String reason) {
            result.completeExceptionally(new IOException("outdated rows: " + reason));
          }

          @Override
          public void failFetch(String reason) {
            result.completeExceptionally(new IOException(reason));
          }
        };
    catchUpSource.startFetch(donorIndex, getVisibleThrough(), listener);
    return result;
  }

  @Override
  public long getClock() {
    return clock.get();
  }

  @Override
  public long getPurgeBound() {
    return purgeState.bound();
  }

  @Override
  public boolean isServing() {
    return !lagging;
  }

  @Override
  public boolean isReadLatencyHigh() {
    return false;
  }

  @Override
  public SlotAccess getSlotAccess() {
    return (SlotAccess)
        Proxy.newProxyInstance(
            SlotAccess.class.getClassLoader(),
            new Class<?>[] {SlotAccess.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "canDonate" -> true;
                  case "getLossSequence" -> 0;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  @Override
  public void receiveMoveMessage(byte[] message) {
    throw new UnsupportedOperationException("a test node moves no slots");
  }

  @Override
  public void stageBatch(long stagingId, RowBatch rows) {
    stagedBatches.put(stagingId, rows);
  }

  @Override
  public void repairRows(
      List<Entry> rows, long donorClock, long donorVisibleThrough, Runnable onAccepted) {
    if (rows.stream().anyMatch(row -> row.getVersion() > donorClock)) {
      throw new IllegalStateException("a row is newer than the donor's clock " + donorClock);
    }
    saveEntries(rows);
    onAccepted.run();
  }

  @Override
  public void close() {
    if (storage != null) {
      storage.close();
    }
  }
}
