package dev.currant.storage;

import static dev.currant.storage.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.move.MoveState;
import dev.currant.core.move.SlotCopies;
import dev.currant.core.move.SlotManifest;
import dev.currant.core.move.SlotMove;
import dev.currant.core.spi.Entry;
import dev.currant.protocol.Slots;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node whose shard has released three quarters of its slots. */
class ReleasedSlotsTest {
  private static final int KEY_COUNT = 20_000;
  private static final int VALUE_BYTES = 200;

  @TempDir Path root;
  private final BitSet releasedSlots = new BitSet();
  private TestShard shard;
  private TestNode node;
  private MoveState released;

  @BeforeEach
  void releaseSlots() throws IOException {
    shard = new TestShard(root);
    node = shard.startNode(0);
    node.saveEntries(node.createEntries(0, KEY_COUNT, VALUE_BYTES));

    BitSet allSlots = new BitSet();
    allSlots.set(0, Slots.SLOT_COUNT);
    releasedSlots.set(Slots.SLOT_COUNT / 4, Slots.SLOT_COUNT);
    released =
        MoveState.createInitial(allSlots)
            .beginAttempt(new SlotMove(1, 0, 1, releasedSlots), 1)
            .releaseSlots();
    node.storage
        .getSlotCopies()
        .installControlRow(Entry.createControl(released.encodeValue(), node.getClock()));
    node.storage.getSlotCopies().flushManifest();
  }

  @AfterEach
  void closeShard() {
    shard.close();
  }

  @Test
  void freesTheirDiskSpaceAndCache() {
    long maxBytes = KEY_COUNT * VALUE_BYTES * 4L / 10;
    assertThat(node.getFigure("cache_rows"))
        .isEqualTo(IntStream.range(0, KEY_COUNT).filter(this::isKept).count());
    File rowsDirectory = node.dataDirectory.resolve("rows").toFile();
    waitUntil(
        () ->
            Arrays.stream(rowsDirectory.listFiles((_, name) -> name.endsWith(".sst")))
                    .mapToLong(File::length)
                    .sum()
                < maxBytes);
    assertOnlyKeptRowsExist();
  }

  @Test
  void recoveryInstallsNoneOfTheirLoggedRows() throws IOException {
    node.restartStorage();
    assertOnlyKeptRowsExist();
  }

  @Test
  void openingDuringAHungImportDoesNotWaitAndKeepsLaterRows() throws IOException {
    SlotMove move = new SlotMove(2, 1, 0, releasedSlots);
    Entry opening = createOpening(move);
    int[] keyIndexes = listReleasedKeyIndexes();
    Entry newRow = node.createEntries(keyIndexes[0], 1, VALUE_BYTES).getFirst();
    SlotCopies copies = node.storage.getSlotCopies();
    copies.beginCopy(move, 0);

    copies.importRows(
        SlotManifest.describeSource(move, 0),
        releasedSlots,
        () -> {
          node.installEntry(TestNode.createEntry(keyIndexes[1], 1, VALUE_BYTES));
          TestNode.awaitResult(
              CompletableFuture.supplyAsync(() -> copies.installControlRow(opening)));
          assertThat(copies.deferRows(List.of(newRow))).isEmpty();
        });
    copies.flushManifest();

    assertThat(node.readRow(keyIndexes[0]).version).isEqualTo(newRow.getVersion());
    assertThat(node.readRow(keyIndexes[1]).version).isZero();
  }

  private Entry createOpening(SlotMove move) {
    long handoffClock = node.getClock() - KEY_COUNT / 2;
    MoveState committed =
        MoveState.createInitial(releasedSlots)
            .beginAttempt(move, 1)
            .proposeOutcome(1, handoffClock)
            .applyOutcome();
    return Entry.createControl(
        released.acceptSlots(committed).openSlots(handoffClock).encodeValue(), node.getClock());
  }

  private int[] listReleasedKeyIndexes() {
    return IntStream.range(0, KEY_COUNT).filter(index -> !isKept(index)).toArray();
  }

  private void assertOnlyKeptRowsExist() {
    assertThat(IntStream.range(0, KEY_COUNT))
        .allMatch(index -> (node.readRow(index).valueLength == VALUE_BYTES) == isKept(index));
  }

  private boolean isKept(int keyIndex) {
    return !releasedSlots.get(Slots.computeSlot(TestNode.createKey(keyIndex)));
  }
}
