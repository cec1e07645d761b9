package dev.currant.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Slots;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** All voters stall under a load that leaves their replica threads little spare capacity. */
class StalledShardTest {
  private static final int PACKETS_PER_MILLI = 4;
  private static final int WRITES_PER_MILLI = 3;
  private static final int READS_PER_MILLI = 20;
  private static final int STALL_MILLIS = 1_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final MemoryShard shard = new MemoryShard(2, AckHold.ALWAYS, 6, random.split());

  @Test
  void quorumReadsDoNotDelayTheStreamsAfterTheStall() {
    shard.runUntilServing();
    shard.maxPacketsPerStep = PACKETS_PER_MILLI;
    var _ = measureWaitingReadShare(1_000);
    assertThat(measureWaitingReadShare(1_000)).isZero();

    shard.hosts.forEach(host -> host.threadStalled = true);
    assertThat(measureWaitingReadShare(STALL_MILLIS)).isGreaterThan(0.9);
    shard.hosts.forEach(host -> host.threadStalled = false);

    assertThat(measureWaitingReadShare(500)).isLessThan(0.1);
  }

  private double measureWaitingReadShare(int durationMillis) {
    int waitingCount = 0;
    for (int millis = 0; millis < durationMillis; millis++) {
      for (MemoryHost host : shard.hosts) {
        for (int index = 0; index < WRITES_PER_MILLI; index++) {
          host.replica.submitWrite(
              createKey(), shard.createValue(100), new RequestOptions(), new IgnoredOutcome<>());
        }
        for (int index = 0; index < READS_PER_MILLI; index++) {
          waitingCount += startRead(host, createKey()) ? 0 : 1;
        }
      }
      shard.runStep();
    }
    return (double) waitingCount / (durationMillis * shard.hosts.size() * READS_PER_MILLI);
  }

  private byte[] createKey() {
    return ByteBuffer.allocate(24).putInt(random.nextInt(100_000)).array();
  }

  /** Returns whether the read was answered at once. */
  private static boolean startRead(MemoryHost host, byte[] key) {
    if (host.tryRead(key) != null) {
      return true;
    }
    RequestOptions options = new RequestOptions();
    options.confidence = 1;
    host.reader.readAsync(key, Slots.computeSlot(key), options, new IgnoredOutcome<ReadResult>());
    return false;
  }

  private static final class IgnoredOutcome<T> implements RequestCallback<T> {
    @Override
    public void onSuccess(T result) {}

    @Override
    public void onFailure(ErrorCode code, String message) {}
  }
}
