package dev.currant.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.Entry;
import dev.currant.protocol.Versions;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PendingByVersionTest {
  @Test
  void matchesASortedMapWhenVersionsArriveLateAndLeaveInAnyOrder() {
    Random random = new Random(1);
    PendingByVersion pending = new PendingByVersion();
    TreeMap<Long, InFlightEntry> expected = new TreeMap<>();
    for (long step = 1_000; step < 30_000; step++) {
      long clock = random.nextInt(10) == 0 ? step - random.nextInt(500) : step;
      long stamp = Versions.FIRST_LIVE_VERSION + 8 * clock + random.nextInt(3);
      long version = clock % 4 == 0 ? Versions.computeBackfillVersion(stamp) : stamp;
      InFlightEntry added = new InFlightEntry(new Entry(new byte[1], null, version), 0);
      if (expected.putIfAbsent(stamp, added) == null) {
        pending.addEntry(added);
      }
      Long removedStamp =
          expected.ceilingKey(Versions.FIRST_LIVE_VERSION + 8 * (step - random.nextLong(step)));
      if (removedStamp != null && random.nextInt(10) != 0) {
        InFlightEntry removed = expected.remove(removedStamp);
        removed.visible = true;
        pending.removeEntry(removed);
      }
      assertThat(pending.getEntryCount()).isEqualTo(expected.size());
      assertThat(pending.getLowestStamp())
          .isEqualTo(expected.isEmpty() ? Long.MAX_VALUE : expected.firstKey());
    }
    assertThat(pending.listEntries()).isNotEmpty().containsExactlyElementsOf(expected.values());
  }
}
