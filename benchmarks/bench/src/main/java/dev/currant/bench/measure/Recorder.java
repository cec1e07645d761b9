package dev.currant.bench.measure;

import dev.currant.history.OperationBuffer;
import dev.currant.history.ReadRecord;
import dev.currant.history.WriteRecord;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Buffers one client's completed operations until the {@link Analyzer} swaps the buffers, and
 * counts the requests in flight by their send time. Thread-safe; the lock covers one append or one
 * swap.
 */
public final class Recorder {
  /** An epoch lasts 67 ms, and the ring spans 137 s, more than twice the longest deadline. */
  private static final int EPOCH_BITS = 26;

  private static final int EPOCH_COUNT = 2048;

  /** What a recorder has collected since the last swap. */
  static final class Batch {
    final OperationBuffer operations = new OperationBuffer();
    final LongArrayList samples = new LongArrayList();

    /** Every request sent before this time is in this batch or an earlier one. */
    long horizonNanos;

    int inFlightCount;
  }

  private final int[] inFlightByEpoch = new int[EPOCH_COUNT];
  private long oldestEpoch = System.nanoTime() >> EPOCH_BITS;
  private int inFlightCount;
  private Batch batch = new Batch();

  Recorder() {}

  /** Returns the send time to record. Each call needs one {@link #finishRequest}. */
  public synchronized long startRequest() {
    long nowNanos = System.nanoTime();
    inFlightByEpoch[Math.floorMod(nowNanos >> EPOCH_BITS, EPOCH_COUNT)]++;
    inFlightCount++;
    return nowNanos;
  }

  public synchronized void addRead(ReadRecord read) {
    batch.operations.addRead(read);
  }

  public synchronized void addWrite(WriteRecord write) {
    batch.operations.addWrite(write);
  }

  /** Ends a request whose operations have been added. */
  public synchronized void finishRequest(RequestSample sample) {
    if (sample.trafficIndex() != RequestSample.UNMEASURED) {
      sample.packSample(batch.samples);
    }
    inFlightByEpoch[Math.floorMod(sample.sentNanos() >> EPOCH_BITS, EPOCH_COUNT)]--;
    inFlightCount--;
  }

  synchronized Batch swapBatch(Batch emptyBatch) {
    long currentEpoch = System.nanoTime() >> EPOCH_BITS;
    while (oldestEpoch < currentEpoch
        && inFlightByEpoch[Math.floorMod(oldestEpoch, EPOCH_COUNT)] == 0) {
      oldestEpoch++;
    }
    if (currentEpoch - oldestEpoch > EPOCH_COUNT / 2) {
      throw new IllegalStateException(
          "a client call has not completed after 68 s, long past its deadline");
    }
    Batch fullBatch = batch;
    fullBatch.horizonNanos = oldestEpoch << EPOCH_BITS;
    fullBatch.inFlightCount = inFlightCount;
    batch = emptyBatch;
    return fullBatch;
  }
}
