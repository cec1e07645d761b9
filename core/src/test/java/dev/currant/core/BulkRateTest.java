package dev.currant.core;

import static dev.currant.core.time.Times.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A saturating load of bulk writes on three replicas. */
class BulkRateTest {
  private static final double MIN_UTILIZATION = 0.9;

  /** The bottlenecks carry about 20 MB/s. One run varies by 10% with the size of the header. */
  @Test
  void fillsTheBottleneckWithoutReads() {
    assertThat(
            IntStream.of(15, 16, 17)
                .mapToDouble(BulkRateTest::measureUtilization)
                .average()
                .orElseThrow())
        .isGreaterThan(MIN_UTILIZATION);
  }

  /** These bottlenecks carry about 40 MB/s. */
  @Test
  void fillsAFasterBottleneckWithoutReads() {
    assertThat(
            IntStream.of(28, 31, 32)
                .mapToDouble(BulkRateTest::measureUtilization)
                .average()
                .orElseThrow())
        .isGreaterThan(MIN_UTILIZATION);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queueBesideReadsLowersTheRateAtOnceAndOnlyWhileItLasts(boolean hasReads) {
    Load load = new Load(/* bulk= */ true, hasReads);
    var _ = load.runFor(300);
    DoubleSupplier rateBefore = load.runFor(20);
    load.shard.hosts.getLast().threadStalled = true;
    var _ = load.runFor(10 + Load.ONE_WAY_MILLIS);
    DoubleSupplier rateInQueue = load.runFor(10);
    load.shard.hosts.getLast().threadStalled = false;
    var _ = load.runFor(10);
    DoubleSupplier rateAfter = load.runFor(20);
    var _ = load.runFor(100);

    if (hasReads) {
      assertThat(rateInQueue.getAsDouble()).isPositive().isLessThan(rateBefore.getAsDouble() / 2);
      assertThat(rateAfter.getAsDouble()).isCloseTo(rateBefore.getAsDouble(), withinPercentage(10));
    } else {
      assertThat(rateInQueue.getAsDouble()).isGreaterThan(0.9 * rateBefore.getAsDouble());
    }
  }

  /** Bug 1110. At the full rate, the log that the replica needs ends before it has caught up. */
  @Test
  void catchUpOfAReplicaLowersTheRate() {
    Load load = new Load(/* bulk= */ true, /* hasReads= */ false);
    MemoryHost laggingHost = load.shard.hosts.getLast();
    laggingHost.fetchStalled = true;
    load.shard.isLinkCut = (_, receiverIndex) -> receiverIndex == 2;
    DoubleSupplier rateBefore = load.runFor(8000);
    load.shard.isLinkCut = (_, _) -> false;
    var _ = load.runFor(1500);
    DoubleSupplier rateInCatchUp = load.runFor(500);
    var _ = load.runFor(200);

    assertThat(laggingHost.replica.describeStatus())
        .doesNotContainEntry("catch_up_donor_index", "-1");
    assertThat(rateInCatchUp.getAsDouble()).isPositive().isLessThan(rateBefore.getAsDouble() / 2);
  }

  /** Ordinary writes keep a short queue, so their rate is the capacity. */
  private static double measureUtilization(int packetsPerMillisecond) {
    return measureRate(/* bulk= */ true, packetsPerMillisecond)
        / measureRate(/* bulk= */ false, packetsPerMillisecond);
  }

  private static double measureRate(boolean bulk, int packetsPerMillisecond) {
    Load load = new Load(bulk, /* hasReads= */ false);
    load.shard.maxPacketsPerStep = packetsPerMillisecond;
    var _ = load.runFor(2000);
    DoubleSupplier rate = load.runFor(bulk ? 8000 : 2000);
    var _ = load.runFor(500);
    return rate.getAsDouble();
  }

  private static final class Load implements RequestCallback<Long> {
    static final int ONE_WAY_MILLIS = 2;
    private static final int MAX_OPEN_COUNT = 500;
    private static final int VALUE_BYTES = 4096;

    final MemoryShard shard =
        new MemoryShard(2, AckHold.ALWAYS, ONE_WAY_MILLIS, new SplittableRandom(1));
    private final MemoryHost coordinator = shard.hosts.getFirst();
    private final RequestOptions options = new RequestOptions();
    private final List<Long> versions = new ArrayList<>();
    private final boolean hasReads;
    private int openCount;
    private byte nextKey;

    Load(boolean bulk, boolean hasReads) {
      this.hasReads = hasReads;
      options.bulk = bulk;
      options.timeoutNanos = 30_000 * MILLISECOND;
      shard.runUntilServing();
      shard.runSteps(1000);
    }

    /** The result gives the writes stamped per millisecond, once they are acknowledged. */
    DoubleSupplier runFor(int durationMillis) {
      long startClock = coordinator.replica.getShardClock();
      for (int step = 0; step < durationMillis; step++) {
        for (; openCount < MAX_OPEN_COUNT; openCount++) {
          coordinator.replica.submitWrite(
              new byte[] {nextKey++}, shard.createValue(VALUE_BYTES), options, this);
        }
        if (hasReads) {
          var _ = coordinator.tryRead(new byte[2]);
        }
        shard.runStep();
      }
      long endClock = coordinator.replica.getShardClock();
      return () ->
          versions.stream().filter(version -> version > startClock && version <= endClock).count()
              / (double) durationMillis;
    }

    @Override
    public void onSuccess(Long version) {
      openCount--;
      versions.add(version);
    }

    @Override
    public void onFailure(ErrorCode code, String message) {
      throw new AssertionError(code + " " + message);
    }
  }
}
