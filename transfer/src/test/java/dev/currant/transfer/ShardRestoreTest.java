package dev.currant.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.protocol.KeyAttributes;
import dev.currant.transfer.MockNode.Outcome;
import dev.currant.transfer.format.Row;
import dev.currant.transfer.format.RowReader;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bug 1509. The key "\0" is in shard 0, and all others are in shard 1. */
class ShardRestoreTest extends ImportFixture {
  private static final String[] BACKUP = {"\0 old", "a1", "b1", "c1", "d1", "e1"};

  @Test
  void restoresOnlyItsShardAndKeepsLiveChanges() throws Exception {
    reconnectClient(1);
    node.setValue("b", "live");
    node.setValue("c", null);
    node.appendValue("d", "+");
    Set<String> lostValues = new HashSet<>(Set.of("e1"));
    node.outcomes = value -> lostValues.remove(value) ? Outcome.UNKNOWN_LOST : Outcome.COMMITTED;

    assertThat(restoreShard(1))
        .isEqualTo(new ShardRestore.Summary(5, 2, 0, 1, Set.of(0), Set.of()));

    assertThat(getValues("\0", "a", "b", "c", "d", "e"))
        .containsExactly(null, "a1", "live", null, "+", "e1");
    assertThat(undecidedKeys).singleElement().asString().startsWith("'d'");
    node.appendValue("a", "+");
    assertThat(restoreShard(1))
        .as("a rerun")
        .isEqualTo(new ShardRestore.Summary(5, 3, 0, 1, Set.of(0), Set.of()));
    assertThat(node.getValue("a")).isEqualTo("a1+");
  }

  @Test
  void restoresAShardThatHasPurgedOnlyWithTheOption() throws Exception {
    reconnectClient(1);
    node.purgeKey("a");
    node.setValue("b", "live");

    assertThatThrownBy(() -> restoreShard(1)).hasMessageContaining("--purged-keys=write");
    assertThat(node.getValue("a")).isNull();
    purgedKeyPolicy = PurgedKeyPolicy.WRITE;
    restoreShard(1);

    assertThat(getValues("\0", "a", "b", "e")).containsExactly(null, "a1", "live", "e1");
  }

  /** Bug 1681. */
  @Test
  void leadingShardClockExcusesNoMissingKey() throws Exception {
    long deadlineMillis = System.currentTimeMillis() + TimeUnit.DAYS.toMillis(1);
    reconnectClient(TimeUnit.MILLISECONDS.toNanos(deadlineMillis));
    Row row =
        new Row(
            new byte[] {'a'}, new byte[1], KeyAttributes.parseText("deadline=" + deadlineMillis));

    assertThat(new ClusterReader(client, runtime).readKeys(List.of(row)).getFirst().equalsRow())
        .isFalse();
  }

  /** Bug 2041. */
  @Test
  void listsAKeyThatAnUpdateCreatedWithTheValueOfItsRow() throws Exception {
    reconnectClient(1);
    node.appendValue("a", "a1");
    node.setValue("b", "b1");

    assertThat(restoreShard(1).undecidedRowCount()).isEqualTo(1);
    assertThat(undecidedKeys).singleElement().asString().startsWith("'a'");
  }

  /** Bug 2043. */
  @Test
  void namesAnotherShardThatNeverHadItsRows() throws Exception {
    reconnectClient(1);
    assertThat(restoreShard(1).otherIncompleteShards()).containsExactly(0);

    node.setValue("\0", null);
    assertThat(restoreShard(1).otherIncompleteShards()).isEmpty();
  }

  /** Bug 2043. Shard 1 was erased, and then removed. */
  @Test
  void restoresTheSlotsThatTheErasedShardHasHandedOff() throws Exception {
    setLosses(List.of("1:1-1-3", "2:3-1-7"), List.of("1:2-1-5"));
    node.purgeKey("unrelated");
    purgedKeyPolicy = PurgedKeyPolicy.WRITE;

    assertThat(restoreShard(1).rowCount()).isEqualTo(5);
    assertThat(getValues("\0", "a", "e")).containsExactly(null, "a1", "e1");
  }

  /** Bug 2063. Shard 0 got all slots but the first from the erased shard. */
  @Test
  void listsNoKeyOfASlotWithoutALoss() throws Exception {
    setLosses(List.of(), List.of("1:2-1-5"));
    node.appendValue("\0", "\0 old");

    assertThat(restoreShard(0)).isEqualTo(new ShardRestore.Summary(5, 0, 0, 0, Set.of(), Set.of()));
  }

  /** Bug 2043. At feature level 3, slot 0 left shard 1 between two of its losses. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesAnotherShardThatHasPurgedAndLacksARow(boolean hasLossHistory) throws Exception {
    reconnectClient(1);
    if (hasLossHistory) {
      setLosses(List.of("1:2-1-5"), List.of("1:3-1-7"));
    }
    node.purgeKey("unrelated");
    purgedKeyPolicy = PurgedKeyPolicy.WRITE;

    assertThat(restoreShard(1).otherUnverifiedShards()).containsExactly(0);
    node.setValue("\0", "live");
    assertThat(restoreShard(1).otherUnverifiedShards()).isEmpty();
  }

  /**
   * An expected failure of bug 2043: the shard should be named. Slot 0 left the erased shard below
   * feature level 3, so its history is empty, as is that of a slot that never moved.
   */
  @Test
  void knownIssueSlotThatMovedBeforeFinalizationIsOmitted() throws Exception {
    reconnectClient(1);
    setLosses(List.of(), List.of("1:2-1-5"));
    node.purgeKey("unrelated");
    purgedKeyPolicy = PurgedKeyPolicy.WRITE;

    assertThat(restoreShard(1)).isEqualTo(new ShardRestore.Summary(5, 0, 0, 0, Set.of(), Set.of()));
    assertThat(node.getValue("\0")).isNull();
  }

  /**
   * An expected failure of bug 2063: no key should be listed. Shard 0 got all slots but the first
   * from the erased shard, and its own loss is older than the backup.
   */
  @Test
  void knownIssueIntactKeyIsListedAfterAnEarlierLoss() throws Exception {
    setLosses(List.of("0:1-1-3"), List.of("1:2-1-5", "0:1-1-3"));
    node.appendValue("\0", "\0 old");

    assertThat(restoreShard(0).undecidedRowCount()).isEqualTo(1);
  }

  /**
   * An expected failure of bug 2044: the key "a" should stay missing. A {@code GETDEL} found it
   * missing on release 0.3.0, which stored nothing, and the shard was upgraded since.
   */
  @Test
  void knownIssueRestoreAfterAnUpgradeRevivesAKey() throws Exception {
    reconnectClient(1);
    node.supportsMetadata = false;
    assertThatThrownBy(() -> restoreShard(1)).hasMessageContaining("--purged-keys=write");
    node.supportsMetadata = true;

    assertThat(restoreShard(1).undecidedRowCount()).isZero();
    assertThat(node.getValue("a")).isEqualTo("a1");
  }

  /** Bug 2340. The key "a" got the event 7 again, and "b" got its row and an update. */
  @Test
  void listsAKeyThatWasWrittenWithTheSequenceNumberOfItsRow() throws Exception {
    node.sequence = 7;
    node.setValue("a", "event");
    node.backfillValue("b", "b1");
    node.appendValue("b", "+");
    RowReader rows = createReader("a1", "b1");

    createRestore(0)
        .fillRows(
            () -> {
              Row row = rows.readRow();
              return row == null
                  ? null
                  : new Row(row.key(), row.value(), KeyAttributes.parseText("sequence=7"));
            });

    assertThat(undecidedKeys).singleElement().asString().startsWith("'a'");
  }

  /** Bug 2342. */
  @Test
  void replacesTheRowsOfAnEarlierRestoreAfterAPurge() throws Exception {
    node.backfillValue("a", "older");
    node.purgeKey("unrelated");

    assertThat(createRestore(0).fillRows(createReader("a1")).supersededRowCount()).isZero();
    assertThat(node.getValue("a")).isEqualTo("a1");
  }

  /** An expected failure of bug 2342: the second restore should replace or list the row. */
  @Test
  void knownIssueRowThatWasRestoredAfterAPurgeCountsAsAClientsWrite() throws Exception {
    node.purgeKey("unrelated");
    purgedKeyPolicy = PurgedKeyPolicy.WRITE;
    createRestore(0).fillRows(createReader("a1"));

    assertThat(createRestore(0).fillRows(createReader("a2")).supersededRowCount()).isOne();
    assertThat(node.getValue("a")).isEqualTo("a1");
  }

  /** Bug 2044. */
  @Test
  void loadsIntoNodesOfThePreviousReleaseOnlyWithTheOption() throws Exception {
    reconnectClient(1);
    node.supportsMetadata = false;

    assertThatThrownBy(() -> restoreShard(1)).hasMessageContaining("--purged-keys=write");
    assertThat(node.getValue("a")).isNull();
    purgedKeyPolicy = PurgedKeyPolicy.WRITE;
    restoreShard(1);

    assertThat(node.getValue("a")).isEqualTo("a1");
  }

  @Test
  void refusesAnUnknownShard() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> restoreShard(1))
        .withMessageContaining("no shard 1");
  }

  private ShardRestore createRestore(int shardIndex) throws Exception {
    return new ShardRestore(
        client,
        runtime,
        shardIndex,
        new Importer.Options(WriteMode.FILL, purgedKeyPolicy, 0, false, undecidedKeys::add));
  }

  private ShardRestore.Summary restoreShard(int shardIndex) throws Exception {
    ShardRestore restore = createRestore(shardIndex);
    restore.backfillRows(createReader(BACKUP));
    return restore.fillRows(createReader(BACKUP));
  }
}
