package dev.currant.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.LeaseCursor;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.lease.LeaseGrantor;
import dev.currant.core.spi.Entry;
import dev.currant.core.time.Times;
import dev.currant.protocol.LeaseGrant;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaseTest {
  private static final byte[] KEY = {1};
  private static final long ONE_WAY_MILLIS = 30;

  private final MemoryShard shard =
      new MemoryShard(2, AckHold.ALWAYS, ONE_WAY_MILLIS, new SplittableRandom(1));
  private final MemoryHost grantor = shard.hosts.get(0);
  private final LeaseCursor cursor = new LeaseCursor();
  private long acknowledgedNanos;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keyThatIsWrittenEveryMillisecondAlwaysGetsALease(int coordinatorIndex) {
    startLeasing();
    for (int step = 0; step < 300; step++) {
      shard.hosts.get(coordinatorIndex).startWrite(KEY, KEY, _ -> {});
      shard.runStep();
      LeaseGrant grant = requestLease();
      assertThat(grant.durationNanos()).isGreaterThan(10 * Times.MILLISECOND);
      assertThat(grant.excludedHashes()).isEmpty();
      assertThat(grant.continuous()).isTrue();
    }
  }

  @Test
  void clientThatStopsRequestingDelaysAWriteByAtMostALeaseAndLaterNotAtAll() {
    shard.runUntilServing();
    shard.runSteps(600);
    // Each later write starts at an acknowledgement, and so in the same phase of the heartbeats.
    measureWriteNanos();
    long usualNanos = measureWriteNanos();
    // Two round trips, a heartbeat of 5 ms, and 24 ms for the hold.
    assertThat(usualNanos).isLessThanOrEqualTo((4 * ONE_WAY_MILLIS + 5 + 24) * Times.MILLISECOND);
    startLeasing();

    assertThat(measureWriteNanos()).isBetween(usualNanos + 1, usualNanos + 16 * Times.MILLISECOND);
    for (int count = 0; count < 20; count++) {
      measureWriteNanos();
    }
    assertThat(measureWriteNanos()).isLessThanOrEqualTo(usualNanos + 2 * Times.MILLISECOND);
  }

  @Test
  void restartedNodeKeepsTheLeaseOfItsPreviousIncarnation() {
    startLeasing();
    long nowNanos = shard.getMonotonicNanos();

    LeaseGrantor successor = new LeaseGrantor(TestReplicas.createConfig(), nowNanos);

    assertThat(successor.getLeaseEndNanos())
        .isGreaterThanOrEqualTo(nowNanos + requestLease().durationNanos());
  }

  @Test
  void cursorOfAnotherIncarnationIsNotContinued() {
    LeaseGrantor first = new LeaseGrantor(TestReplicas.createConfig(), 0);
    LeaseGrantor second = new LeaseGrantor(TestReplicas.createConfig(), 0);

    assertThat(first.grantLease(cursor, first.withholdLease(), 0, 0, 0).continuous()).isFalse();
    assertThat(first.grantLease(cursor, first.withholdLease(), 0, 0, 0).continuous()).isTrue();
    assertThat(second.grantLease(cursor, second.withholdLease(), 0, 0, 0).continuous()).isFalse();
  }

  @Test
  void timeThatTheNodeMayHaveLostShortensItsLease() {
    startLeasing();
    RequestOptions options = new RequestOptions();
    options.lostNanos = Times.SECOND;

    assertThat(requestLease().durationNanos()).isPositive();
    assertThat(grantor.reader.grantLease(cursor, options).durationNanos()).isZero();
  }

  @Test
  void repairedRowIsListedAsChanged() {
    startLeasing();
    grantor.replica.repairRows(List.of(new Entry(KEY, KEY, 8)), 0, 0, () -> {});
    shard.runStep();

    assertThat(requestLease().changedHashes()).containsExactly(LeaseGrant.hashKey(KEY));
  }

  private void startLeasing() {
    shard.runUntilServing();
    for (int step = 0; step < 600; step++) {
      requestLease();
      shard.runStep();
    }
  }

  private LeaseGrant requestLease() {
    grantor.reader.beginPipeline();
    return grantor.reader.grantLease(cursor, new RequestOptions());
  }

  private long measureWriteNanos() {
    long startNanos = shard.getMonotonicNanos();
    grantor.startWrite(KEY, KEY, _ -> acknowledgedNanos = shard.getMonotonicNanos());
    shard.runUntil(() -> acknowledgedNanos > startNanos);
    return acknowledgedNanos - startNanos;
  }
}
