package dev.currant.bench.distributed;

import dev.currant.bench.load.Dataset;
import dev.currant.bench.measure.RemoteHistory;
import dev.currant.bench.runtime.Timeline;
import dev.currant.history.HistoryChecker;
import dev.currant.history.OperationBuffer;
import dev.currant.history.WriteRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;

/**
 * A load process's side of the exchange of write logs. One thread runs {@link #receiveBatches}. The
 * analyzer's thread owns the rest of the state, until {@link #getWrittenKeys} completes.
 */
final class WriteExchange implements RemoteHistory {
  /** A minute of the hub's batches. Beyond that, the hub waits. */
  private static final int MAX_QUEUED_BATCH_COUNT = 1200;

  private final Channel channel;
  private final ReferenceClock clock;
  private final Dataset.Writer writer;
  private final BlockingQueue<Channel.WriteBatch> receivedBatches =
      new ArrayBlockingQueue<>(MAX_QUEUED_BATCH_COUNT);
  private final List<WriteRecord> localWrites = new ArrayList<>();
  private final OperationBuffer remoteWrites = new OperationBuffer();
  private final WriteCodec encoder = new WriteCodec();
  private final WriteCodec decoder = new WriteCodec();
  private final BitSet writtenKeys = new BitSet();
  private final CompletableFuture<Timeline> timeline = new CompletableFuture<>();
  private final CompletableFuture<BitSet> allWrittenKeys = new CompletableFuture<>();
  private long remoteHorizonNanos = Long.MIN_VALUE;
  private boolean hasSentLastBatch;
  private volatile long readyNanos = Channel.WriteBatch.NOT_READY;
  private volatile long trafficEndNanos = Long.MAX_VALUE;

  WriteExchange(Channel channel, ReferenceClock clock, Dataset.Writer writer) {
    this.channel = channel;
    this.clock = clock;
    this.writer = writer;
  }

  void receiveBatches() throws IOException, InterruptedException {
    Channel.WriteBatch batch;
    do {
      try {
        batch = channel.receiveBatch();
      } catch (IOException exception) {
        throw new IOException("the hub has ended the run: " + exception, exception);
      }
      receivedBatches.put(batch);
    } while (batch.horizonNanos() != Channel.WriteBatch.END);
  }

  /** Reports that this process has loaded its keys. The future completes when all have. */
  CompletableFuture<Timeline> markReady() {
    readyNanos = clock.getEstimate().computeEarliestNanos(System.nanoTime());
    return timeline;
  }

  /** Reports that this process sends no further write. */
  void markTrafficEnded() {
    trafficEndNanos = System.nanoTime();
  }

  /** Completes after the run's last write, with the keys that any process has written. */
  CompletableFuture<BitSet> getWrittenKeys() {
    return allWrittenKeys;
  }

  @Override
  public void addLocalOperations(OperationBuffer operations) {
    for (int index = 0; index < operations.getOperationCount(); index++) {
      if (operations.getOperation(index) instanceof WriteRecord write) {
        localWrites.add(write);
      }
    }
  }

  @Override
  public long exchangeWrites(long localHorizonNanos, HistoryChecker checker) throws IOException {
    ClockEstimate estimate = clock.getEstimate();
    if (!hasSentLastBatch) {
      hasSentLastBatch = localHorizonNanos > trafficEndNanos;
      byte[] writes = encoder.encodeWrites(localWrites, estimate);
      localWrites.clear();
      long horizonNanos =
          encoder.advanceHorizon(
              hasSentLastBatch ? Channel.WriteBatch.END : localHorizonNanos, estimate);
      channel.sendBatch(new Channel.WriteBatch(readyNanos, horizonNanos, writes));
    }
    for (var batch = receivedBatches.poll(); batch != null; batch = receivedBatches.poll()) {
      addBatch(batch, estimate);
    }
    checker.addOperations(remoteWrites);
    remoteWrites.clearOperations();
    return remoteHorizonNanos;
  }

  private void addBatch(Channel.WriteBatch batch, ClockEstimate estimate) {
    decoder.decodeWrites(
        batch.encodedWrites(),
        estimate.invertEstimate(),
        write -> {
          writtenKeys.set(write.keyIndex());
          // The hub sends one batch to all; this process's own writes have exact times already.
          if (!writer.ownsIndex(write.writeId())) {
            remoteWrites.addWrite(write);
          }
        });
    remoteHorizonNanos = decoder.advanceHorizon(batch.horizonNanos(), estimate.invertEstimate());
    if (batch.originNanos() != Channel.WriteBatch.NOT_READY) {
      timeline.complete(new Timeline(batch.originNanos() - estimate.offsetNanos()));
    }
    if (batch.horizonNanos() == Channel.WriteBatch.END) {
      allWrittenKeys.complete(writtenKeys);
    }
  }
}
