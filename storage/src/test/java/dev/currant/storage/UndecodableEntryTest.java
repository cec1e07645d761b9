package dev.currant.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.LogBatch;
import dev.currant.core.spi.RecoveredState;
import dev.currant.core.spi.Row;
import dev.currant.core.spi.RowAttributes;
import dev.currant.core.spi.RowBody;
import dev.currant.protocol.Limits;
import dev.currant.storage.io.DurableFiles;
import dev.currant.storage.io.EntryCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** Covers log records with a valid checksum and an invalid entry, as release 0.3.0 could write. */
class UndecodableEntryTest extends SingleNodeFixture {
  private static final int FIRST_RECORD_OFFSET = 32;
  private static final int RECORD_CHECKSUM_OFFSET = FIRST_RECORD_OFFSET + 8;
  private static final int RECORD_SIZE_OFFSET = FIRST_RECORD_OFFSET + 12;
  private static final int FIRST_DESCRIPTOR_OFFSET = FIRST_RECORD_OFFSET + 48 + Short.BYTES;
  private static final RowAttributes RESULT = RowAttributes.NONE.withResult(true);

  /** The header of that release had four optional fields. */
  private static final int MAX_RELEASE_0_3_VALUE_BYTES = Limits.MAX_VALUE_BYTES + 4 * Long.BYTES;

  private final Entry result = createResult(Limits.MAX_VALUE_BYTES, RESULT);
  private final Entry filler = TestNode.createEntry(2, 13, 500_000);

  /** Makes {@link #filler} a part of the value of {@link #result}. */
  private final int oversizedDescriptor =
      RowBody.computeDescriptor(result) + EntryCodec.computeSize(List.of(filler));

  @Test
  void oversizedPendingResultIsDroppedAndTheDiskStaysComplete() throws IOException {
    Entry otherPending = TestNode.createEntry(3, 14, 10);
    Entry previousRow = TestNode.createEntry(1, 11, 10);
    RecoveredState state =
        recoverPatchedLog(
            List.of(result, filler, otherPending), List.of(previousRow), oversizedDescriptor);

    assertThat(state.diskComplete()).isTrue();
    assertThat(state.pendingEntries()).extracting(Entry::getVersion).containsExactly(14L);
    assertThat(node.readRow(1).version).isEqualTo(11);
  }

  @Test
  void oversizedCommittedResultOfAnOnlyVoterIsADelete() throws IOException {
    RecoveredState state =
        recoverPatchedLog(List.of(), List.of(result, filler), oversizedDescriptor);

    assertThat(state.diskComplete()).isTrue();
    assertThat(node.readRow(1).version).isEqualTo(result.getVersion());
    assertThat(node.readRow(1).valueLength).isEqualTo(Row.NO_VALUE);
  }

  @Test
  void anyOtherInvalidEntryIsDamage() throws IOException {
    RecoveredState state = recoverPatchedLog(List.of(), List.of(filler), /* descriptor= */ -2);

    assertThat(state.diskComplete()).isFalse();
    assertThat(state.visibleThrough()).isZero();
    assertThat(node.dataDirectory.resolve("log-1.damaged")).isNotEmptyDirectory();
  }

  @Test
  void longestValueThatRelease030CouldReplayCanGetADeadline() throws IOException {
    int valueBytes = MAX_RELEASE_0_3_VALUE_BYTES;
    node.openStorage();
    node.saveEntries(List.of(createResult(valueBytes, RESULT.withDeadline(Long.MAX_VALUE))));
    node.restartStorage();

    assertThat(node.readRow(1).valueLength).isEqualTo(valueBytes);
  }

  @Test
  void oversizedEntryCannotBeEncoded() {
    for (RowAttributes attributes : List.of(RowAttributes.NONE, RESULT)) {
      Entry entry = createResult(MAX_RELEASE_0_3_VALUE_BYTES + 1, attributes);
      assertThatIllegalArgumentException().isThrownBy(() -> EntryCodec.computeSize(List.of(entry)));
    }
  }

  private static Entry createResult(int valueBytes, RowAttributes attributes) {
    return new Entry(TestNode.createKey(1), new byte[valueBytes], 12, attributes);
  }

  /** Logs one batch, gives its first entry {@code descriptor}, and opens the storage again. */
  private RecoveredState recoverPatchedLog(
      List<Entry> pendingEntries, List<Entry> committedEntries, int descriptor) throws IOException {
    node.openStorage();
    TestNode.awaitResult(
        node.submitBatch(new LogBatch(20, 5, 20, true, pendingEntries, committedEntries)));
    node.close();

    Path segment = DurableFiles.listFiles(node.dataDirectory.resolve("log"), ".log").getLast();
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(segment));
    content.putInt(FIRST_DESCRIPTOR_OFFSET, descriptor);
    int endOffset = FIRST_RECORD_OFFSET + content.getInt(RECORD_SIZE_OFFSET);
    CRC32C checksum = new CRC32C();
    checksum.update(content.slice(RECORD_SIZE_OFFSET, endOffset - RECORD_SIZE_OFFSET));
    Files.write(segment, content.putInt(RECORD_CHECKSUM_OFFSET, (int) checksum.getValue()).array());

    node.openStorage();
    return node.storage.getRecoveredState();
  }
}
