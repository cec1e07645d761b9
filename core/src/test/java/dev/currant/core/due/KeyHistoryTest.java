package dev.currant.core.due;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.Entry;
import dev.currant.protocol.Versions;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class KeyHistoryTest {
  private static final byte[] KEY = {1};
  private static final long FIRST_VERSION = Versions.FIRST_LIVE_VERSION;

  /** Versions and due times both grow with the step, but each by an independent random lead. */
  @Test
  void searchesThatSkipBlocksMatchALinearSearch() {
    SplittableRandom random = new SplittableRandom(1);
    DueClock clock = new DueClock();
    KeyHistory history = new KeyHistory(ByteBuffer.wrap(KEY), 0, null);
    ArrayDeque<RecentVersion> listed = new ArrayDeque<>();
    long baseVersion = 0;
    for (long step = 0; step < 2000; step++) {
      long version = FIRST_VERSION + step + random.nextInt(100);
      DueTime dueTime = new DueTime(clock, version, 3, 2);
      long dueNanos = step + random.nextInt(100, 200);
      dueTime.narrowBounds(dueNanos, dueNanos);
      listed.add(history.appendRow(new Entry(KEY, KEY, version), step, dueTime));
      if (listed.size() > 300) {
        baseVersion = Math.max(baseVersion, listed.element().version);
        history.removeOldest(listed.remove());
      }
      long startNanos = step - random.nextInt(250);
      long seenClock = FIRST_VERSION + step - random.nextInt(600);
      long maxVersion = FIRST_VERSION + step - random.nextInt(180);
      long minVersion = maxVersion - random.nextInt(100);

      long highestDueVersion =
          listed.stream()
              .filter(row -> row.version <= seenClock || row.mayHaveTakenEffect(startNanos))
              .mapToLong(row -> row.version)
              .filter(candidate -> candidate <= maxVersion)
              .reduce(baseVersion, Math::max);
      long lowestVersion =
          LongStream.concat(
                  LongStream.of(baseVersion), listed.stream().mapToLong(row -> row.version))
              .filter(candidate -> candidate >= minVersion && candidate <= maxVersion)
              .min()
              .orElse(0);
      assertThat(getVersion(history.findHighestDue(maxVersion, startNanos, seenClock, clock)))
          .isEqualTo(highestDueVersion);
      assertThat(getVersion(history.findLowest(minVersion, maxVersion))).isEqualTo(lowestVersion);
    }
  }

  private static long getVersion(@Nullable RecentVersion row) {
    return row == null ? 0 : row.version;
  }
}
