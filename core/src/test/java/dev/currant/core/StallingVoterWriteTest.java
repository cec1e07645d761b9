package dev.currant.core;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.protocol.ErrorCode;
import java.util.EnumMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Writes in open loop, while replica threads stall for 5 to 20 ms at a time. See
 * journal/bug-1112-failover-exceeds-floor.md.
 */
class StallingVoterWriteTest implements RequestCallback<Long> {
  /** One voter's share of a peak of 15,000 writes per second. */
  private static final int WRITES_PER_MILLI = 5;

  private static final int VALUE_BYTES = 216;
  private static final int DURATION_MILLIS = 4_000;

  private final MemoryShard shard = new MemoryShard(2, AckHold.ALWAYS, 20, new SplittableRandom(1));
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<ErrorCode, Integer> failureCounts = new EnumMap<>(ErrorCode.class);
  private final int[] nextToggleMillis = new int[3];
  private int inFlightCount;
  private int sentCount;

  @BeforeEach
  void startShard() {
    shard.runUntilServing();
    shard.runSteps(600);
    shard.maxPacketsPerStep = 10;
  }

  @Test
  void stallingVoterCausesNoRefusalOfTheOthersOwnWrites() {
    runWrites(WRITES_PER_MILLI, /* stallingIndexes...= */ 2);

    assertThat(failureCounts).isEmpty();
  }

  @Test
  void failoverFromAStallingVoterCausesNoRefusal() {
    runWrites(2 * WRITES_PER_MILLI, /* stallingIndexes...= */ 2);

    assertThat(failureCounts).isEmpty();
  }

  @Test
  void failoverFromADeadVoterCausesNoRefusal() {
    shard.hosts.get(2).threadStalled = true;

    runWrites(2 * WRITES_PER_MILLI, /* stallingIndexes...= */ 0, 1);

    assertThat(failureCounts).isEmpty();
  }

  @Test
  void thirtyThousandWritesPerSecondSucceedWithoutStalls() {
    runDoubledWrites();

    assertThat(failureCounts).isEmpty();
  }

  /** An expected failure: the pacer cannot tell a stall from an overload. */
  @Test
  void knownIssueStallsLimitTheShardToItsFloor() {
    runDoubledWrites(/* stallingIndexes...= */ 0, 1, 2);

    assertThat(failureCounts).containsOnlyKeys(ErrorCode.BUSY);
    assertThat(failureCounts.get(ErrorCode.BUSY)).isGreaterThan(sentCount / 50);
  }

  /** Three coordinators at the minimum rate fit the replicas, but not at its failover value. */
  @Test
  void overloadOfAllCoordinatorsMakesFewReadsWait() {
    int waitingCount = 0;
    for (int millis = 0; millis < DURATION_MILLIS; millis++) {
      for (int hostIndex = 0; hostIndex < shard.hosts.size(); hostIndex++) {
        submitWrites(hostIndex, 6 * WRITES_PER_MILLI);
      }
      shard.runStep();
      for (MemoryHost host : shard.hosts) {
        if (millis >= DURATION_MILLIS / 2 && host.tryRead(new byte[1]) == null) {
          waitingCount++;
        }
      }
    }

    int readCount = shard.hosts.size() * DURATION_MILLIS / 2;
    assertThat((double) waitingCount / readCount).isLessThan(0.05);
    assertThat(failureCounts).containsOnlyKeys(ErrorCode.BUSY);
  }

  /**
   * Returns once every write has its outcome. Voter 1 coordinates {@link #WRITES_PER_MILLI}, and
   * voter 2 nothing, as after its clients have failed over.
   */
  private void runWrites(int firstVoterWritesPerMilli, int... stallingIndexes) {
    for (int millis = 0; millis < DURATION_MILLIS; millis++) {
      for (int hostIndex : stallingIndexes) {
        toggleStallIfDue(hostIndex, millis);
      }
      submitWrites(0, firstVoterWritesPerMilli);
      submitWrites(1, WRITES_PER_MILLI);
      shard.runStep();
    }
    for (int hostIndex : stallingIndexes) {
      shard.hosts.get(hostIndex).threadStalled = false;
    }
    shard.runUntil(() -> inFlightCount == 0);
  }

  /** Every voter coordinates twice its share, on a thread with three times the usual capacity. */
  private void runDoubledWrites(int... stallingIndexes) {
    shard.maxPacketsPerStep *= 3;
    for (int millis = 0; millis < DURATION_MILLIS; millis++) {
      for (int hostIndex : stallingIndexes) {
        toggleStallIfDue(hostIndex, millis);
      }
      for (int hostIndex = 0; hostIndex < shard.hosts.size(); hostIndex++) {
        submitWrites(hostIndex, 2 * WRITES_PER_MILLI);
      }
      shard.runStep();
    }
  }

  private void toggleStallIfDue(int hostIndex, int millis) {
    if (millis == nextToggleMillis[hostIndex]) {
      MemoryHost host = shard.hosts.get(hostIndex);
      host.threadStalled = !host.threadStalled;
      nextToggleMillis[hostIndex] +=
          host.threadStalled ? random.nextInt(5, 21) : random.nextInt(1, 20);
    }
  }

  private void submitWrites(int hostIndex, int writeCount) {
    for (int index = 0; index < writeCount; index++) {
      inFlightCount++;
      byte[] key = ("key" + sentCount++).getBytes(US_ASCII);
      shard
          .hosts
          .get(hostIndex)
          .replica
          .submitWrite(key, shard.createValue(VALUE_BYTES), new RequestOptions(), this);
    }
  }

  @Override
  public void onSuccess(Long version) {
    inFlightCount--;
  }

  @Override
  public void onFailure(ErrorCode code, String message) {
    inFlightCount--;
    failureCounts.merge(code, 1, Integer::sum);
  }
}
