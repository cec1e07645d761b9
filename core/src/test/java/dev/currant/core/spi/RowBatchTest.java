package dev.currant.core.spi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.tuple;

import dev.currant.core.wire.EntryRecord;
import dev.currant.protocol.Limits;
import dev.currant.protocol.Slots;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowBatchTest {
  @Test
  void decodedBatchHasTheSameRowsWithConsecutiveVersions() {
    RowBatch rows = new RowBatch(0);
    rows.tryAddRow(new byte[] {1}, new byte[] {2, 3}, 0);
    rows.tryAddRow(new byte[0], new byte[0], 0);
    rows.tryAddRow(new byte[] {1}, null, 0);

    List<Entry> entries = new EntryBatch(RowBatch.decodeFrom(encodeRows(rows)), 0, 82).getEntries();

    assertThat(entries)
        .extracting(Entry::getKey, Entry::getValue, Entry::getVersion)
        .containsExactly(
            tuple(new byte[] {1}, new byte[] {2, 3}, 90L),
            tuple(new byte[0], new byte[0], 98L),
            tuple(new byte[] {1}, null, 106L));
    assertThat(entries.getFirst().getSlot()).isEqualTo(Slots.computeSlot(new byte[] {1}));
  }

  @Test
  void largestRowFillsABatchThatFitsAStreamRecord() {
    RowBatch rows = new RowBatch(0);

    assertThat(rows.tryAddRow(new byte[Limits.MAX_KEY_BYTES], new byte[Limits.MAX_VALUE_BYTES], 0))
        .isTrue();
    assertThat(rows.tryAddRow(new byte[0], null, 0)).isFalse();
    assertThat(new EntryRecord(8, true, false, 0, new EntryBatch(rows, 0, 8)).getEncodedBytes())
        .isLessThanOrEqualTo(EntryRecord.MAX_ENCODED_BYTES);
    assertThat(RowBatch.decodeFrom(encodeRows(rows)).getRowCount()).isEqualTo(1);
  }

  @Test
  void batchThatEndsWithinARowIsRefused() {
    RowBatch rows = new RowBatch(0);
    rows.tryAddRow(new byte[3], new byte[5], 0);

    for (int length = -1; length < rows.getEncodedBytes() - Integer.BYTES; length++) {
      ByteBuffer truncated = encodeRows(rows).putInt(0, length);
      assertThatIllegalArgumentException().isThrownBy(() -> RowBatch.decodeFrom(truncated));
    }
  }

  private static ByteBuffer encodeRows(RowBatch rows) {
    ByteBuffer buffer = ByteBuffer.allocate(rows.getEncodedBytes());
    rows.encodeTo(buffer);
    return buffer.flip();
  }
}
