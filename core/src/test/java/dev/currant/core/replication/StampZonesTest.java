package dev.currant.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.RowBatch;
import dev.currant.protocol.Versions;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class StampZonesTest {
  private static final int TICK_NANOS = 8;
  private static final byte[] KEY = new byte[1];

  @Test
  void noWriteSharesATickWithAResult() {
    BitSet writeTicks = new BitSet();
    BitSet resultTicks = new BitSet();
    RowBatch rows = new RowBatch(0);
    while (rows.tryAddRow(KEY, null, 0)) {
      int rowCount = rows.getRowCount();
      for (int minTick = 0; minTick < 2_000; minTick++) {
        writeTicks.set(alignTick(minTick, new WriteRequest.SingleRow(KEY, null)));
        int batchTick = alignTick(minTick, new WriteRequest.Batch(rows));
        writeTicks.set(batchTick, batchTick + rowCount + 1);
        int stampCount = 3 * rowCount;
        resultTicks.set(
            alignTick(minTick, new WriteRequest.Stamps(KEY, stampCount, 0, true)) + stampCount - 1);
      }
    }

    assertThat(writeTicks.intersects(resultTicks)).isFalse();
  }

  @Test
  void adjacentVotersShareNoTick() {
    RowBatch rows = new RowBatch(0);
    while (rows.tryAddRow(KEY, null, 0)) {
      assertThat(listStoredTicks(rows, 0).intersects(listStoredTicks(rows, 1))).isFalse();
    }
  }

  private static BitSet listStoredTicks(RowBatch rows, int replicaIndex) {
    BitSet ticks = new BitSet();
    int stampCount = 3 * rows.getRowCount();
    for (int minTick = 0; minTick < 2_000; minTick++) {
      ticks.set(alignTick(minTick, new WriteRequest.SingleRow(KEY, null), replicaIndex));
      int batchTick = alignTick(minTick, new WriteRequest.Batch(rows), replicaIndex);
      ticks.set(batchTick, batchTick + rows.getRowCount() + 1);
      WriteRequest.Stamps stamps = new WriteRequest.Stamps(KEY, stampCount, 0, true);
      ticks.set(alignTick(minTick, stamps, replicaIndex) + stampCount - 1);
    }
    return ticks;
  }

  private static int alignTick(int minTick, WriteRequest.Content content) {
    return alignTick(minTick, content, /* replicaIndex= */ minTick % 2);
  }

  private static int alignTick(int minTick, WriteRequest.Content content, int replicaIndex) {
    long minStamp = Versions.FIRST_LIVE_VERSION + (long) TICK_NANOS * minTick;
    long stamp = StampZones.alignStamp(minStamp, content, replicaIndex);
    assertThat(stamp - minStamp).isBetween(0L, 8_192L);
    return (int) ((stamp - Versions.FIRST_LIVE_VERSION) / TICK_NANOS);
  }
}
