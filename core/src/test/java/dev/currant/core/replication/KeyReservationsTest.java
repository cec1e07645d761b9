package dev.currant.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.EntryBatch;
import dev.currant.core.spi.RowBatch;
import dev.currant.protocol.Slots;
import dev.currant.protocol.Versions;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class KeyReservationsTest {
  private static final long STAMP = Versions.FIRST_LIVE_VERSION + 8_000;

  private final KeyReservations reservations = new KeyReservations();

  @Test
  void onlyLowerStampsOfTheKeyConflict() {
    reservations.reserveKey(createKey(0), STAMP);
    reservations.reserveKey(createKey(0), STAMP - 80);

    assertThat(hasConflict(0, STAMP - 1)).isTrue();
    assertThat(hasConflict(0, STAMP)).isFalse();
    assertThat(hasConflict(1, STAMP - 1)).isFalse();
  }

  @Test
  void anyRowOfABatchConflicts() {
    reservations.reserveKey(createKey(2), STAMP);
    RowBatch rows = new RowBatch(0);
    for (int keyIndex = 0; keyIndex <= 2; keyIndex++) {
      byte[] key = createKey(keyIndex);
      assertThat(rows.tryAddRow(key, key, Slots.computeSlot(key))).isTrue();
    }

    assertThat(reservations.hasConflict(new EntryBatch(rows, 1, STAMP - 80))).isTrue();
  }

  @Test
  void evictedReservationCoversAllKeysUpToItsOwnStamp() {
    for (int keyIndex = 0; keyIndex <= KeyReservations.MAX_KEY_COUNT; keyIndex++) {
      reservations.reserveKey(createKey(keyIndex), STAMP + 8L * keyIndex);
    }

    assertThat(hasConflict(0, STAMP - 1)).isTrue();
    assertThat(hasConflict(-1, STAMP - 1)).isTrue();
    assertThat(hasConflict(-1, STAMP)).isFalse();
  }

  private boolean hasConflict(int keyIndex, long version) {
    return reservations.hasConflict(new Entry(createKey(keyIndex), null, version));
  }

  private static byte[] createKey(int keyIndex) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(keyIndex).array();
  }
}
