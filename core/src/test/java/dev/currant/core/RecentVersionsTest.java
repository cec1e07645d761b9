package dev.currant.core;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.ReplicaConfig;
import dev.currant.core.due.DueTime;
import dev.currant.core.due.RecentInstalls;
import dev.currant.core.due.RecentVersions;
import dev.currant.core.due.VersionSelector;
import dev.currant.core.hold.VoteHold;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Row;
import dev.currant.core.spi.RowStore;
import dev.currant.core.wire.HoldReport;
import dev.currant.protocol.Slots;
import dev.currant.protocol.Versions;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every row is installed at {@link #NOW}. Versions are counted from the first live one. */
class RecentVersionsTest {
  private static final byte[] KEY = {1};
  private static final int SLOT = Slots.computeSlot(KEY);
  private static final long NOW = 10 * SECOND;
  private static final long HOLD_NANOS = 100 * MILLISECOND;
  private static final long CLOCK_ERROR_NANOS = 2 * MILLISECOND;

  private final ReplicaConfig config = ReplicaConfig.createDefault(0, AckHold.ALWAYS);
  private final RowStore store =
      new MemoryShard(2, AckHold.ALWAYS, 1, new SplittableRandom(1)).hosts.getFirst();
  private long clockNanos;
  private final RecentInstalls installs = new RecentInstalls(config, () -> clockNanos);
  private final RecentVersions versions = new RecentVersions(config, store, installs);
  private final VersionSelector selector = new VersionSelector(versions);

  @BeforeEach
  void installSettledRow() {
    clockNanos = NOW;
    installs.receiveReport(new HoldReport(HOLD_NANOS, HOLD_NANOS, 0, 0, false), NOW, NOW);
    store.installRow(createRow(0, KEY), (_, _, _) -> 0);
  }

  /** Bugs 1327 and 1383. The hold after a voter's start exceeds the default maximum. */
  @Test
  void copyThatHearsNoPeerAssumesTheLongestHold() {
    long laterNanos = NOW + 2 * SECOND;
    installs.recordOwnHold(MILLISECOND, laterNanos);
    assertThat(installs.computeSettleNanos(0))
        .isGreaterThanOrEqualTo(config.maxHoldNanos())
        .isGreaterThanOrEqualTo(VoteHold.START_HOLD_NANOS);

    installs.receiveReport(
        new HoldReport(HOLD_NANOS, HOLD_NANOS, 0, 0, false), laterNanos, laterNanos);
    assertThat(installs.computeSettleNanos(0)).isBetween(HOLD_NANOS, HOLD_NANOS + MILLISECOND);
  }

  /** Bug 1722. The hold has grown since the last report, and a catch-up brings the row. */
  @Test
  void rowWithoutADueTimeWaitsForTheNextReportOfTheHold() {
    long installNanos = NOW + MILLISECOND;
    versions.recordInstallation(createRow(1, KEY), /* dueTime= */ null, installNanos);
    assertThat(installs.computeSettleNanos(installNanos))
        .isGreaterThanOrEqualTo(installNanos + config.maxHoldNanos());

    long grownNanos = 2 * HOLD_NANOS;
    installs.receiveReport(
        new HoldReport(grownNanos, grownNanos, 0, 0, false), installNanos + 1, installNanos + 1);

    assertThat(installs.computeSettleNanos(installNanos) - installNanos)
        .isBetween(grownNanos, grownNanos + MILLISECOND);
  }

  /** Bug 1722. The datagrams are delayed, and a catch-up is not. */
  @Test
  void reportThatWasSentBeforeARowDoesNotSettleIt() {
    long firstNanos = NOW + 10 * MILLISECOND;
    long secondNanos = NOW + 20 * MILLISECOND;
    versions.recordInstallation(createRow(1, KEY), /* dueTime= */ null, firstNanos);
    versions.recordInstallation(createRow(2, KEY), /* dueTime= */ null, secondNanos);
    HoldReport report = new HoldReport(HOLD_NANOS, HOLD_NANOS, 0, 0, false);

    installs.receiveReport(report, firstNanos + 1, secondNanos + 1);

    assertThat(installs.computeSettleNanos(firstNanos) - firstNanos)
        .isBetween(HOLD_NANOS, HOLD_NANOS + MILLISECOND);
    assertThat(installs.computeSettleNanos(secondNanos) - secondNanos)
        .isGreaterThanOrEqualTo(config.maxHoldNanos());
  }

  @Test
  void versionIsSelectedFromItsLowerBoundAndSettledAtItsUpperBound() {
    installRow(createRow(1, KEY), 50);

    assertThat(selectVersionAt(47)).isZero();
    assertThat(selector.computeSettleNanos()).isLessThan(NOW);
    assertThat(selectVersionAt(48)).isOne();
    assertThat(selector.computeSettleNanos()).isEqualTo(NOW + 52 * MILLISECOND);
  }

  @Test
  void repetitionOfTheSettledVersionDelaysNoRead() {
    installRow(createRow(1, KEY), 80);
    DueTime wideDueTime = new DueTime(versions.clock, Versions.FIRST_LIVE_VERSION, 3, 2);
    wideDueTime.narrowBounds(0, NOW + HOLD_NANOS);
    versions.recordInstallation(createRow(0, KEY), wideDueTime, NOW);

    assertThat(selectVersionAt(1)).isZero();
    assertThat(selector.computeSettleNanos()).isLessThan(NOW);
  }

  @Test
  void lowerVersionThatArrivesLaterIsSelectedUntilTheHigherIsDue() {
    installRow(createRow(2, KEY), 80);
    installRow(createRow(1, KEY), 40);

    assertThat(selectVersionAt(60)).isOne();
    assertThat(selectVersionAt(80)).isEqualTo(2);
  }

  @Test
  void skippedRowIsReplacedByTheNextHigherOne() {
    installRow(createRow(2, KEY), 60);
    installRow(createRow(3, KEY), 80);

    versions.recordSkippedRow(createRow(1, KEY));

    assertThat(selectVersionAt(0)).isEqualTo(2);
  }

  @Test
  void catchUpMakesReadsSelectTheNewestVersion() {
    installRow(createRow(2, KEY), 60);

    versions.recordCatchUp(NOW);

    assertThat(selectVersionAt(0)).isEqualTo(2);
  }

  @Test
  void importMakesReadsSelectTheNewestVersion() {
    installRow(createRow(2, KEY), 60);
    BitSet slots = new BitSet();
    slots.set(SLOT);

    installs.beginImport(slots);
    installs.endImport();

    assertThat(selectVersionAt(0)).isEqualTo(2);
  }

  @Test
  void lostTimeAdvancesOnlyTheBoundsFromBeforeIt() {
    installRow(createRow(1, KEY), 50);
    versions.clock.addLostTime(5 * MILLISECOND);
    installRow(createRow(2, KEY), 50);

    assertThat(selectVersionAt(42)).isZero();
    assertThat(selectVersionAt(43)).isOne();
  }

  @Test
  void returnedVersionIsSelectedAgainWhateverTheClockSays() {
    installRow(createRow(1, KEY), 50);
    selectVersionAt(60);

    selector.recordAnswer();

    assertThat(selectVersionAt(0)).isOne();
  }

  @Test
  void unlistedBackfillDelaysNoReadOfAnOrdinaryRow() {
    versions.recordInstallation(new Entry(KEY, KEY, 1000), /* dueTime= */ null, NOW);

    assertThat(selectVersionAt(0)).isZero();
    assertThat(selector.computeSettleNanos()).isLessThan(NOW);
    selector.findVersions(KEY, 0, KEY.length, SLOT, 1000);
    selector.selectVersion(NOW, /* seenClock= */ 0, /* minVersion= */ 0);
    assertThat(selector.computeSettleNanos()).isGreaterThanOrEqualTo(NOW + HOLD_NANOS);
  }

  /** Bug 700. A backfill has the lowest version, but the highest stamp. */
  @Test
  void laterBackfillHidesNoRowThatTheSessionHasSeen() {
    Entry seenRow = createRow(1, KEY);
    installRow(seenRow, 50);
    installRow(new Entry(KEY, KEY, Versions.computeBackfillVersion(seenRow.getVersion() + 8)), 60);
    Row row = new Row();
    row.copyFrom(seenRow);

    selector.findVersions(KEY, 0, KEY.length, SLOT, row.version);
    selector.selectVersion(NOW, /* seenClock= */ seenRow.getVersion(), /* minVersion= */ 0);
    selector.copySelectedRow(row);

    assertThat(row.version).isEqualTo(seenRow.getVersion());
  }

  @Test
  void rowsBeyondTheMemoryLimitAreHeldAndThenReleased() {
    installRow(createRow(1, KEY), 50);
    byte[] largeValue = new byte[1 << 20];
    for (byte index = 0; index < 100; index++) {
      installRow(new Entry(new byte[] {2, index}, largeValue, Versions.FIRST_LIVE_VERSION), 50);
      assertThat(versions.getSizeBytes()).isLessThanOrEqualTo(config.streamBufferBytes() / 2);
    }

    assertThat(selectVersionAt(0)).isOne();
    assertThat(selector.computeSettleNanos()).isGreaterThanOrEqualTo(NOW + HOLD_NANOS);
    versions.removeSettledVersions(NOW + HOLD_NANOS);
    assertThat(versions.getSizeBytes()).isZero();
  }

  private static Entry createRow(int versionIndex, byte[] value) {
    return new Entry(KEY, value, Versions.FIRST_LIVE_VERSION + versionIndex);
  }

  private void installRow(Entry row, long dueMillis) {
    long dueNanos = NOW + dueMillis * MILLISECOND;
    DueTime dueTime = new DueTime(versions.clock, row.getVersion(), 3, 2);
    dueTime.narrowBounds(dueNanos - CLOCK_ERROR_NANOS, dueNanos + CLOCK_ERROR_NANOS);
    dueTime.recordVote(0, NOW, NOW);
    dueTime.recordVote(1, NOW, NOW);
    dueTime.countVotes(0b111);
    versions.recordInstallation(row, dueTime, NOW);
    store.installRow(row, (_, _, _) -> 0);
  }

  private long selectVersionAt(long startMillis) {
    Row row = new Row();
    store.readCachedRow(KEY, 0, KEY.length, row);
    selector.findVersions(KEY, 0, KEY.length, SLOT, row.version);
    selector.selectVersion(
        NOW + startMillis * MILLISECOND, /* seenClock= */ 0, /* minVersion= */ 0);
    selector.copySelectedRow(row);
    return row.version - Versions.FIRST_LIVE_VERSION;
  }
}
