package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.SECOND;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Entry;
import dev.currant.core.update.Update;
import dev.currant.core.update.UpdateReply;
import dev.currant.simulation.scenario.Scenario;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Key 0 of a {@link ScriptedShard}, as a counter that cannot become negative. */
record ScriptedCounter(ScriptedShard shard) {
  /** The most central voter of {@link #startShard}, if there are three or five. */
  static final int SEQUENCER_INDEX = 1;

  static ScriptedCounter startShard(Scenario scenario) {
    scenario.setRoundTripsMillis(12, 70, 62, 70, 62, 20, 70, 62, 90, 90);
    ScriptedShard shard = new ScriptedShard(scenario);
    shard.runFor(1000);
    return new ScriptedCounter(shard);
  }

  static RequestOptions createLongDeadlineOptions() {
    RequestOptions options = new RequestOptions();
    options.timeoutNanos = 8 * SECOND;
    return options;
  }

  CompletableFuture<Long> startSet(int nodeIndex, long value) {
    return shard.startWrite(nodeIndex, 0, formatValue(value), createLongDeadlineOptions());
  }

  /** See {@link ScriptedShard#startPendingWrite}. */
  CompletableFuture<Long> startPendingSet(int nodeIndex, long value) {
    return shard.startPendingWrite(nodeIndex, 0, formatValue(value), createLongDeadlineOptions());
  }

  CompletableFuture<UpdateReply> startIncrement(int nodeIndex, long delta) {
    return startIncrement(nodeIndex, delta, createLongDeadlineOptions());
  }

  CompletableFuture<UpdateReply> startIncrement(int nodeIndex, long delta, RequestOptions options) {
    return startUpdates(nodeIndex, List.of(createIncrement(delta)), options)
        .thenApply(List::getFirst);
  }

  CompletableFuture<List<UpdateReply>> startUpdates(
      int nodeIndex, List<Update> updates, RequestOptions options) {
    CompletableFuture<List<UpdateReply>> outcome = new CompletableFuture<>();
    shard
        .getReplica(nodeIndex)
        .submitUpdates(shard.getKey(0), updates, options, ScriptedShard.createCallback(outcome));
    return outcome;
  }

  static Update createIncrement(long delta) {
    return new Update.Increment(null, delta, 0, Long.MAX_VALUE);
  }

  /** Reads by quorum. A missing key counts as 0. */
  long readValue(int nodeIndex) {
    RequestOptions options = createLongDeadlineOptions();
    options.quorum = true;
    options.awaitsOwnWrites = true;
    byte[] value =
        shard
            .awaitSuccess(
                shard.startRead(
                    nodeIndex, 0, shard.getProcess(nodeIndex).getReplicaThread(), options))
            .row
            .copyValue();
    return value == null ? 0 : Long.parseLong(new String(value, US_ASCII));
  }

  /** Returns the deadline. */
  long setWithTtl(long value, long ttlMillis) {
    RequestOptions options = new RequestOptions();
    options.ttlMillis = ttlMillis;
    shard.awaitSuccess(shard.startWrite(0, 0, formatValue(value), options));
    return getRow(0).getAttributes().getDeadlineClock(/* shardLeadMillis= */ 0);
  }

  /** Reads keep the shard from becoming idle. */
  void runUntilClock(long clock) {
    for (int count = 0; shard.getReplica(0).getShardClock() < clock; count++) {
      if (shard.getNode(count % 3).isServing()) {
        var _ = startPlainRead(count % 3);
      }
      shard.runFor(1);
    }
  }

  CompletableFuture<ReadResult> startPlainRead(int nodeIndex) {
    RequestOptions options = new RequestOptions();
    options.confidence = 1;
    options.tokenless = true;
    return shard.startRead(nodeIndex, 0, shard.getProcess(nodeIndex).getReplicaThread(), options);
  }

  Entry getRow(int nodeIndex) {
    return Objects.requireNonNull(
        shard.getProcess(nodeIndex).getStorage().getRowStore().getVisibleRows().getRow(0));
  }

  long getStatusNumber(int nodeIndex, String name) {
    return Long.parseLong(shard.getReplica(nodeIndex).describeStatus().get(name));
  }

  static byte[] formatValue(long value) {
    return Long.toString(value).getBytes(US_ASCII);
  }
}
