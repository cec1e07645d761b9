package dev.currant.bench.distributed;

import dev.currant.bench.runtime.Timeline;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The hub's side of the exchange of write logs: collects each process's batches, and sends their
 * union to all. Thread-safe.
 */
final class WriteRelay {
  private static final double INTERVAL_SECONDS = 0.05;

  /** Bounds the time between a process's last write and its result. */
  private static final Duration FINAL_READ_TIMEOUT = Duration.ofHours(6);

  private final List<Channel> channels;
  private final long[] horizonNanos;
  private final BitSet readyProcesses = new BitSet();
  private final ByteArrayOutputStream collectedWrites = new ByteArrayOutputStream();
  private final CompletableFuture<Boolean> allReady = new CompletableFuture<>();
  private final CompletableFuture<Boolean> allEnded = new CompletableFuture<>();
  private long originNanos = Channel.WriteBatch.NOT_READY;
  private boolean allowsFinalReads;

  WriteRelay(List<Channel> channels) {
    this.channels = channels;
    horizonNanos = new long[channels.size()];
    Arrays.fill(horizonNanos, Long.MIN_VALUE);
  }

  /** Completes when every process has loaded its keys. */
  CompletableFuture<Boolean> getAllReady() {
    return allReady;
  }

  /** Completes when every process has sent its last write. */
  CompletableFuture<Boolean> getAllEnded() {
    return allEnded;
  }

  synchronized void publishTimeline(Timeline timeline) {
    originNanos = timeline.originNanos();
  }

  /** Lets the last batch go out, on which the processes start their final reads. */
  synchronized void allowFinalReads() {
    allowsFinalReads = true;
  }

  /** Receives all that one process sends. */
  ProcessResult receiveUntilResult(int processIndex) throws IOException {
    Channel channel = channels.get(processIndex);
    try {
      Channel.WriteBatch batch;
      do {
        batch = channel.receiveBatch();
        addBatch(processIndex, batch);
      } while (batch.horizonNanos() != Channel.WriteBatch.END);
      channel.setReadTimeout(FINAL_READ_TIMEOUT);
      return channel.receiveResult();
    } catch (IOException exception) {
      throw new IOException("load process " + processIndex + " is lost: " + exception, exception);
    }
  }

  void broadcastUntilEnd() throws IOException, InterruptedException {
    Channel.WriteBatch batch;
    do {
      Timeline.sleepSeconds(INTERVAL_SECONDS);
      batch = takeBatch();
      for (Channel channel : channels) {
        channel.sendBatch(batch);
      }
    } while (batch.horizonNanos() != Channel.WriteBatch.END);
  }

  private synchronized void addBatch(int processIndex, Channel.WriteBatch batch)
      throws IOException {
    if (collectedWrites.size() + batch.encodedWrites().length > Channel.MAX_MESSAGE_BYTES) {
      throw new IOException("the hub cannot relay the writes as fast as they arrive");
    }
    collectedWrites.writeBytes(batch.encodedWrites());
    horizonNanos[processIndex] = batch.horizonNanos();
    readyProcesses.set(processIndex, batch.originNanos() != Channel.WriteBatch.NOT_READY);
    if (readyProcesses.cardinality() == channels.size()) {
      allReady.complete(true);
    }
    if (findHorizonNanos() == Channel.WriteBatch.END) {
      allEnded.complete(true);
    }
  }

  private synchronized Channel.WriteBatch takeBatch() {
    long horizon = findHorizonNanos();
    boolean isWithheld = horizon == Channel.WriteBatch.END && !allowsFinalReads;
    byte[] writes = collectedWrites.toByteArray();
    collectedWrites.reset();
    return new Channel.WriteBatch(originNanos, isWithheld ? Long.MIN_VALUE : horizon, writes);
  }

  private long findHorizonNanos() {
    return Arrays.stream(horizonNanos).min().orElseThrow();
  }
}
