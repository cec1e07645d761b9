package dev.currant.core;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestOptions;
import dev.currant.protocol.Slots;
import dev.currant.stress.ReadOutcome;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Three real replicas. One thread runs all of them and writes through the first. Another thread
 * reads from the last, whose replica thread keeps falling behind the acknowledgements.
 */
public final class SharedShard {
  private record Acknowledgement(byte key, long version, long sessionClock) {}

  private static final int ONE_WAY_MILLIS = 2;
  private static final int MEAN_STALL_STEP_COUNT = 8;
  private static final int CALLS_PER_DELAY = 4;
  private static final int MAX_DELAY_NANOS = 20_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final MemoryShard shard;
  private final MemoryHost readerHost;
  private byte nextKey;
  private volatile Acknowledgement lastAcknowledgement;

  // Owned by the reading thread.
  private final RequestOptions options = new RequestOptions();
  private final ReadResult result = new ReadResult();
  private Acknowledgement sessionWrite;

  public SharedShard(int writeQuorum) {
    shard = new MemoryShard(writeQuorum, AckHold.ALWAYS, ONE_WAY_MILLIS, random);
    readerHost = shard.hosts.getLast();
    readerHost.rowInstallListener = SharedShard::delaySomeCalls;
    readerHost.rowReadListener = SharedShard::delaySomeCalls;
    shard.runUntilServing();
    shard.runSteps(1000); // A new incarnation's votes mature late.
    while (lastAcknowledgement == null) {
      advanceOneStep();
    }
    sessionWrite = lastAcknowledgement;
  }

  /** Starts a write, advances the clock by a millisecond, and polls the replicas. */
  public void advanceOneStep() {
    MemoryHost coordinator = shard.hosts.getFirst();
    byte key = nextKey++;
    coordinator.startWrite(
        new byte[] {key},
        new byte[0],
        version ->
            lastAcknowledgement =
                new Acknowledgement(key, version, coordinator.replica.getSessionClock()));
    readerHost.threadStalled ^= random.nextInt(MEAN_STALL_STEP_COUNT) == 0;
    shard.runStep();
  }

  public ReadOutcome readAcknowledgedKey() {
    options.confidence = 1;
    return readKey(lastAcknowledgement);
  }

  /** Repeats one session's read until it is answered, so that it meets the deciding snapshot. */
  public ReadOutcome readAcknowledgedKeyInSession() {
    options.confidence = 0;
    options.sessionClock = sessionWrite.sessionClock();
    ReadOutcome outcome = readKey(sessionWrite);
    if (outcome != ReadOutcome.NO_ANSWER) {
      sessionWrite = lastAcknowledgement;
    }
    return outcome;
  }

  private ReadOutcome readKey(Acknowledgement write) {
    byte[] key = {write.key()};
    readerHost.reader.beginPipeline();
    if (!readerHost.reader.tryRead(key, 0, key.length, Slots.computeSlot(key), options, result)) {
      return ReadOutcome.NO_ANSWER;
    }
    return result.row.version < write.version() ? ReadOutcome.STALE : ReadOutcome.CURRENT;
  }

  /** A race that spans several steps of a poll would otherwise need a preemption right here. */
  private static void delaySomeCalls() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    if (random.nextInt(CALLS_PER_DELAY) == 0) {
      long endNanos = System.nanoTime() + random.nextInt(MAX_DELAY_NANOS);
      while (System.nanoTime() < endNanos) {
        Thread.onSpinWait();
      }
    }
  }
}
