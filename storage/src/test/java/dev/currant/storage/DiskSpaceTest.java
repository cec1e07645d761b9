package dev.currant.storage;

import static dev.currant.storage.TestNode.awaitResult;
import static dev.currant.storage.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.core.move.MoveState;
import dev.currant.core.move.MoveTransport;
import dev.currant.core.move.SlotCopies;
import dev.currant.core.move.SlotManifest;
import dev.currant.core.move.SlotMove;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.PurgeState;
import dev.currant.protocol.Slots;
import dev.currant.storage.io.DurableFiles;
import dev.currant.storage.peer.PeerNetwork;
import dev.currant.storage.rows.CachedRowStore;
import dev.currant.storage.rows.TableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The limits on what the log and imports take of a disk. */
class DiskSpaceTest {
  private static final long MEBIBYTE = 1 << 20;

  @TempDir Path root;
  private TestShard shard;
  private TestNode donor;
  private TestNode receiver;

  @BeforeEach
  void createShard() throws IOException {
    shard = new TestShard(root);
    donor = shard.nodes.get(0);
    receiver = shard.nodes.get(1);
    receiver.lagging = true;
  }

  @AfterEach
  void closeShard() {
    shard.close();
  }

  @Test
  void fetchesThatKeepFailingDoNotPinTheLog() throws IOException {
    donor.logRetentionBytes = MEBIBYTE;
    startNodes();
    donor.saveKeys(0, 2000, 1000);
    awaitLogSize(MEBIBYTE);
    shard.receivableBytes.set(10_000);
    assertThatThrownBy(() -> awaitResult(receiver.fetchRows(0))).hasMessageContaining("was cut");

    donor.saveKeys(0, 4000, 1000);

    waitUntil(
        () -> {
          assertThatThrownBy(() -> awaitResult(receiver.fetchRows(0)))
              .hasMessageContaining("was cut");
          donor.saveEntries(List.of());
          return donor.getFigure("log_bytes") <= MEBIBYTE;
        });
  }

  @Test
  void logOfAnySizeYieldsToAShortDisk() throws IOException {
    donor.diskSpace = () -> 2 * MEBIBYTE;
    shard.startNode(0).saveKeys(0, 8000, 1000);

    awaitLogSize(2 * MEBIBYTE);

    assertThat(shard.startNode(0).computeDigest()).startsWith("8000:");
  }

  @Test
  void donorThatCannotCatchUpLimitsItsLogAndStillPassesOnEveryRow() throws IOException {
    donor.logRetentionBytes = MEBIBYTE;
    startNodes();
    donor.saveKeys(0, 1, 10);
    awaitResult(receiver.fetchRows(0));
    donor.lagging = true;
    donor.saveKeys(0, 20_000, 1000);

    awaitLogSize(16 * MEBIBYTE);

    awaitResult(receiver.fetchRows(0));
    assertThat(receiver.computeDigest()).isEqualTo(donor.computeDigest()).startsWith("20000:");
  }

  @Test
  void spaceIsFreedBeforeTheDatabaseIsOpenedForWriting() throws IOException {
    shard.startNode(0).saveKeys(0, 4000, 1000);
    shard.startNode(0).saveKeys(0, 1, 10);
    String digest = donor.computeDigest();
    donor.close();
    Path firstSegment =
        DurableFiles.listFiles(donor.dataDirectory.resolve("log"), ".log").getFirst();
    Path unfinishedTable = Files.write(donor.dataDirectory.resolve("rows/000999.sst"), new byte[1]);
    // Fails the opening for writing, as a full disk does.
    Path lock = donor.dataDirectory.resolve("rows/LOCK");
    Files.delete(lock);
    Files.createDirectory(lock);
    donor.diskSpace = () -> 0;

    assertThatThrownBy(donor::openStorage).hasMessageContaining("LOCK");

    assertThat(firstSegment).doesNotExist();
    assertThat(unfinishedTable).doesNotExist();
    Files.delete(lock);
    assertThat(shard.startNode(0).computeDigest()).isEqualTo(digest);
    assertThat(donor.storage.getRecoveredState().diskComplete()).isTrue();
  }

  @Test
  void snapshotWithoutRoomStopsEarlyAndTakesTheSpaceOfOutdatedRows() throws IOException {
    Path outdatedDirectory = receiver.dataDirectory.resolve("outdated");
    receiver.diskSpace = () -> Files.exists(outdatedDirectory) ? MEBIBYTE : 100 * MEBIBYTE;
    startNodes();
    List<Entry> entries = donor.createEntries(0, 100, 1000);
    long bound = shard.clock.incrementAndGet();
    donor.purgeState = new PurgeState(bound, bound, bound, bound, true);
    donor.saveEntries(entries);
    donor.saveEntries(List.of());
    receiver.storage.getRowStore().discardDisk(donor.purgeState);
    shard.startNode(1);

    assertThatThrownBy(() -> awaitResult(receiver.fetchRows(0))).hasMessageContaining("free space");

    waitUntil(() -> !Files.exists(outdatedDirectory));
    awaitResult(receiver.fetchRows(0));
    assertThat(receiver.computeDigest()).isEqualTo(donor.computeDigest());
    assertThat(receiver.failure).isNotDone();
  }

  /** Bug 1110. */
  @ParameterizedTest
  @CsvSource({"2000, true", "24000, false"})
  void snapshotWithoutRoomReportsWhetherItWouldFitInsteadOfTheLocalRows(
      int missedRowCount, boolean expectedToFit) throws IOException {
    missRowsOnAShortDisk(missedRowCount);

    assertThatThrownBy(() -> awaitResult(receiver.fetchRows(0)))
        .hasMessageContaining("free space")
        .matches(error -> error.getMessage().contains("outdated rows") == expectedToFit);
  }

  /** Bug 1190. The rows take 33 MB, and 22 MiB are free. */
  @Test
  void snapshotFitsIntoTheSpaceOfTheRowsThatItReplaces() throws IOException {
    AtomicLong diskBytes = new AtomicLong();
    receiver.diskSpace =
        () -> diskBytes.get() == 0 ? 22 * MEBIBYTE : diskBytes.get() - measureReceiverBytes();
    donor.logRetentionBytes = MEBIBYTE;
    startNodes();
    donor.saveKeys(0, 32_000, 1000);
    awaitLogSize(MEBIBYTE);
    awaitResult(receiver.fetchRows(0));
    donor.saveKeys(0, 32_000, 1000);
    awaitLogSize(MEBIBYTE);
    diskBytes.set(measureReceiverBytes() + 22 * MEBIBYTE);

    awaitResult(receiver.fetchRows(0));

    assertThat(receiver.computeDigest()).isEqualTo(donor.computeDigest()).startsWith("32000:");
  }

  /**
   * Bugs 1190 and 2440, with the output of compactions. Table files have 1 MiB instead of 128, so
   * that a round rewrites only its share of them. A fetch is repeated if it finds the disk full, as
   * by a replica: replaced files keep their space while a scan reads them.
   */
  @Test
  void snapshotRoundsAndTheirCompactionsNeverFillTheDisk() throws IOException {
    AtomicLong diskBytes = new AtomicLong();
    // The free space must not drop at once, or the compactions' reserve would exceed it.
    receiver.diskSpace =
        () -> diskBytes.get() == 0 ? 22 * MEBIBYTE : diskBytes.get() - measureReceiverFileBytes();
    donor.logRetentionBytes = MEBIBYTE;
    startNodes();
    donor.saveKeys(0, 32_000, 1000);
    awaitLogSize(MEBIBYTE);
    awaitResult(receiver.fetchRows(0));
    TableFiles.limitFileSize(
        ((CachedRowStore) receiver.storage.getRowStore()).getDatabase(), MEBIBYTE);
    waitUntil(() -> measureReceiverFileBytes() < 40 * MEBIBYTE);
    donor.saveKeys(0, 32_000, 1000);
    awaitLogSize(MEBIBYTE);
    diskBytes.set(measureReceiverFileBytes() + 22 * MEBIBYTE);
    AtomicReference<CompletableFuture<Long>> fetch = new AtomicReference<>(receiver.fetchRows(0));

    waitUntil(
        () -> {
          assertThat(measureReceiverFileBytes()).isLessThan(diskBytes.get());
          if (fetch.get().isCompletedExceptionally()) {
            assertThat(fetch.get().exceptionNow()).hasMessageContaining("free space");
            fetch.set(receiver.fetchRows(0));
          }
          return fetch.get().state() == Future.State.SUCCESS;
        });

    assertThat(receiver.computeDigest()).isEqualTo(donor.computeDigest()).startsWith("32000:");
  }

  /** A file counts twice while an import has linked it into both directories. */
  private long measureReceiverFileBytes() {
    return Stream.of("rows", "import/catch-up")
        .map(name -> receiver.dataDirectory.resolve(name).toFile().listFiles())
        .filter(Objects::nonNull)
        .flatMap(Arrays::stream)
        .mapToLong(File::length)
        .sum();
  }

  /** Omits the output of a running compaction, which at this scale is the whole database. */
  private long measureReceiverBytes() throws IOException {
    File[] downloads = receiver.dataDirectory.resolve("import/catch-up").toFile().listFiles();
    return ((CachedRowStore) receiver.storage.getRowStore()).getDatabase().getSizeBytes()
        + (downloads == null ? 0 : Arrays.stream(downloads).mapToLong(File::length).sum());
  }

  /** Leaves the receiver with 16 MB of rows, 20 MiB of free space, and a need for a snapshot. */
  private void missRowsOnAShortDisk(int missedRowCount) throws IOException {
    AtomicBoolean isDiskShort = new AtomicBoolean();
    Map<String, Long> sizeByFileName = new ConcurrentHashMap<>();
    receiver.diskSpace =
        () ->
            isDiskShort.get()
                ? 20 * MEBIBYTE - measureDownloadedBytes(sizeByFileName)
                : 100 * MEBIBYTE;
    donor.logRetentionBytes = MEBIBYTE;
    startNodes();
    donor.saveKeys(0, 16_000, 1000);
    awaitLogSize(MEBIBYTE);
    awaitResult(receiver.fetchRows(0));
    donor.saveKeys(16_000, missedRowCount, 1000);
    awaitLogSize(MEBIBYTE);
    isDiskShort.set(true);
  }

  /** Returns the size of the running snapshot's files, including those already imported. */
  private long measureDownloadedBytes(Map<String, Long> sizeByFileName) {
    File[] files = receiver.dataDirectory.resolve("import/catch-up").toFile().listFiles();
    if (files == null) {
      return 0;
    }
    for (File file : files) {
      sizeByFileName.merge(file.getName(), file.length(), Math::max);
    }
    return sizeByFileName.values().stream().mapToLong(Long::longValue).sum();
  }

  @Test
  void copyOfMovedSlotsStartsOnlyIfAllOfThemFit() throws IOException {
    AtomicLong usableBytes = new AtomicLong(12 * MEBIBYTE);
    receiver.diskSpace = usableBytes::get;
    shard.startNode(0).saveKeys(0, 8000, 1000);
    startNodes();
    PeerNetwork network = new PeerNetwork(1, shard.addresses, TestShard.FINGERPRINT, shard);
    MoveTransport transport = receiver.storage.createMoveTransport(network, _ -> network);

    assertThatThrownBy(() -> copySlots(transport, Slots.SLOT_COUNT))
        .hasMessageContaining("free space");
    assertThat(receiver.computeDigest()).startsWith("0:");
    assertThat(receiver.getFigure("move_missing_disk_bytes")).isBetween(3 * MEBIBYTE, 5 * MEBIBYTE);

    copySlots(transport, Slots.SLOT_COUNT / 4);
    usableBytes.set(20 * MEBIBYTE);
    copySlots(transport, Slots.SLOT_COUNT);
    assertThat(receiver.computeDigest()).isEqualTo(donor.computeDigest());
    assertThat(receiver.getFigure("move_missing_disk_bytes")).isZero();
  }

  @Test
  void repeatedCopyReplacesAnUnfinishedOneIfBothDoNotFit() throws IOException {
    AtomicLong usableBytes = new AtomicLong(100 * MEBIBYTE);
    receiver.diskSpace = usableBytes::get;
    shard.startNode(0).saveKeys(0, 8000, 1000);
    startNodes();
    PeerNetwork network = new PeerNetwork(1, shard.addresses, TestShard.FINGERPRINT, shard);
    MoveTransport transport = receiver.storage.createMoveTransport(network, _ -> network);
    BitSet slots = new BitSet();
    slots.set(0, Slots.SLOT_COUNT);
    SlotMove move = new SlotMove(1, 1, 0, slots);
    SlotCopies copies = receiver.storage.getSlotCopies();
    copies.beginCopy(move, 0);
    Runnable copy =
        () -> awaitFetch(listener -> transport.fetchSnapshot(move, 0, slots, 0, listener));
    copy.run();

    usableBytes.set(12 * MEBIBYTE);
    assertThatThrownBy(copy::run).hasMessageContaining("free space");
    assertThat(receiver.computeDigest()).startsWith("0:");

    usableBytes.set(20 * MEBIBYTE);
    copy.run();
    copies.importRows(SlotManifest.describeSource(move, 0, 1), slots, () -> {});
    usableBytes.set(12 * MEBIBYTE);
    assertThatThrownBy(copy::run).hasMessageContaining("free space");
    assertThat(receiver.computeDigest()).as("the final copy").isEqualTo(donor.computeDigest());

    commitDonorAttempt(move, 1);
    assertThatThrownBy(copy::run).hasMessageContaining("free space");
    assertThat(receiver.computeDigest()).as("in its attempt").isEqualTo(donor.computeDigest());

    commitDonorAttempt(move, 2);
    assertThatThrownBy(copy::run).hasMessageContaining("free space");
    assertThat(shard.startNode(1).computeDigest()).as("after its attempt").startsWith("0:");
    assertThat(receiver.storage.getSlotCopies().getManifest().getCompleteAttempt(move)).isZero();
  }

  private void commitDonorAttempt(SlotMove move, int attempt) {
    MoveState state = MoveState.createInitial(move.slots()).beginAttempt(move, attempt);
    donor
        .storage
        .getSlotCopies()
        .installControlRow(Entry.createControl(state.encodeValue(), donor.getClock()));
  }

  private static void copySlots(MoveTransport transport, int slotCount) {
    BitSet slots = new BitSet();
    slots.set(0, slotCount);
    awaitFetch(listener -> transport.fetchPeerCopy(slots, 0, listener));
  }

  private static void awaitFetch(Consumer<MoveTransport.Listener> fetchStarter) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    fetchStarter.accept(
        new MoveTransport.Listener() {
          @Override
          public void recordImport(BitSet importedSlots, long visibleThrough) {}

          @Override
          public void deliverRows(List<Entry> rows, Runnable onAccepted) {}

          @Override
          public void recordChanges(long visibleThrough, int finalAttempt) {}

          @Override
          public void recordMissingLog() {}

          @Override
          public void reportLossSequence(int donorSequence) {}

          @Override
          public void recordPeerManifest(SlotManifest manifest) {}

          @Override
          public void completeFetch() {
            result.complete(null);
          }

          @Override
          public void failFetch(String reason) {
            result.completeExceptionally(new IOException(reason));
          }
        });
    awaitResult(result);
  }

  private void startNodes() throws IOException {
    shard.startNode(0);
    shard.startNode(1);
  }

  private void awaitLogSize(long maxBytes) {
    waitUntil(
        () -> {
          donor.saveEntries(List.of());
          return donor.getFigure("log_bytes") <= maxBytes;
        });
  }
}
