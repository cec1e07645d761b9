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

  private static boolean isRemembered(EntryTable table, int voterMask, long ageNanos) {
    InFlightEntry inFlight = table.addOwnPending(new Entry(new byte[1], new byte[1], VERSION), 0);
    inFlight.voterMask = voterMask;
    table.markVisible(inFlight);
    table.removeExpiredEntries(SECOND);
    table.removeExpiredEntries(ageNanos);
    return table.findEntry(VERSION) != null;
  }
}
