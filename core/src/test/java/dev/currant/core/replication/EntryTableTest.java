package dev.currant.core.replication;

import static dev.currant.core.time.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.Entry;
import org.junit.jupiter.api.Test;

class EntryTableTest {
  private static final long VERSION = 8;

  @Test
  void remembersAnEntryWithOutstandingVotesAtWriteQuorumThree() {
    assertThat(isRemembered(new EntryTable(5, 3), 0b00111, 10 * SECOND)).isTrue();
    assertThat(isRemembered(new EntryTable(5, 3), 0b00111, 60 * SECOND)).isFalse();
  }

  @Test
  void forgetsAnEntryThatNoVoteCanRelayAgain() {
    assertThat(isRemembered(new EntryTable(5, 3), 0b11111, SECOND)).isFalse();
    assertThat(isRemembered(new EntryTable(3, 2), 0b011, SECOND)).isFalse();
  }

  @Test
  void ownEntryIsPendingInItsSlotButGatesNoRead() {
    EntryTable table = new EntryTable(3, 2);
    Entry entry = new Entry(new byte[1], new byte[1], VERSION);
    InFlightEntry inFlight = table.addOwnPending(entry, 0);
    assertThat(table.isSlotPending(entry.getSlot())).isTrue();
    assertThat(table.isSlotPending(entry.getSlot() + 1)).isFalse();
    assertThat(table.isSlotGated(entry.getSlot())).isFalse();

    table.markVisible(inFlight);

    assertThat(table.isSlotPending(entry.getSlot())).isFalse();
  }

  private static boolean isRemembered(EntryTable table, int voterMask, long ageNanos) {
    InFlightEntry inFlight = table.addOwnPending(new Entry(new byte[1], new byte[1], VERSION), 0);
    inFlight.voterMask = voterMask;
    table.markVisible(inFlight);
    table.removeExpiredEntries(SECOND);
    table.removeExpiredEntries(ageNanos);
    return table.findEntry(VERSION) != null;
  }
}
