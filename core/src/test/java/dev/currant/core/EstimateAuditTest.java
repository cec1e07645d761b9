package dev.currant.core;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.ReadResult;
import dev.currant.core.api.ReplicaReader;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Entry;
import dev.currant.protocol.ReadPath;
import dev.currant.protocol.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two readers of a replica whose thread stalls. Its share at the default confidence is 33. */
class EstimateAuditTest {
  private final MemoryShard shard = new MemoryShard(2, AckHold.ALWAYS, 5, new SplittableRandom(1));
  private final MemoryHost host = shard.hosts.getLast();
  private final ReplicaReader secondReader = host.createReader();
  private final RequestOptions options = new RequestOptions();
  private int keyCount;

  @BeforeEach
  void calibrateEstimator() {
    shard.runUntilServing();
    for (int step = 0; step < 12_000; step++) {
      shard.runStep();
      readNewKeys(host.reader, 25);
    }
  }

  @Test
  void idleReaderReturnsItsShare() {
    assertThat(estimateDuringStall(host.reader)).hasSizeBetween(17, 33);
    assertThat(estimateDuringStall(secondReader)).hasSizeBetween(17, 33);
    assertThat(host.replica.describeStatus()).containsEntry("reads_audited_stale", "0");
  }

  /** The rows change without the estimator's knowledge, as they do in a snapshot import. */
  @Test
  void countsEveryEstimateWhoseRowChanged() {
    List<byte[]> estimatedKeys = stallAndRead(host.reader);
    estimatedKeys.forEach(key -> host.installRow(new Entry(key, key, 1), (_, _, _) -> 0));
    resumeReplica();

    assertThat(estimatedKeys).isNotEmpty();
    assertThat(host.replica.describeStatus())
        .containsEntry("reads_audited_stale", Integer.toString(estimatedKeys.size()));
    assertThat(estimateDuringStall(secondReader)).isEmpty();
  }

  @Test
  void onlyReadsOfClientsMoveStaleEstimatesOutOfTheWindow() {
    stallAndRead(host.reader)
        .forEach(key -> host.installRow(new Entry(key, key, 1), (_, _, _) -> 0));
    resumeReplica();
    host.replica.setAnsweringNodeCount(30);

    for (boolean renewsErrorBudget : List.of(false, true)) {
      options.renewsErrorBudget = renewsErrorBudget;
      for (int step = 0; step < 2_000; step++) {
        shard.runStep();
        readNewKeys(host.reader, 300);
      }
      assertThat(host.replica.describeStatus())
          .containsEntry("audit_overdrawn", renewsErrorBudget ? "0" : "1");
    }
  }

  private List<byte[]> estimateDuringStall(ReplicaReader reader) {
    List<byte[]> estimatedKeys = stallAndRead(reader);
    resumeReplica();
    return estimatedKeys;
  }

  private List<byte[]> stallAndRead(ReplicaReader reader) {
    host.threadStalled = true;
    List<byte[]> estimatedKeys = new ArrayList<>();
    for (int step = 0; step < 100; step++) {
      shard.runStep();
      estimatedKeys.addAll(readNewKeys(reader, 25));
    }
    return estimatedKeys;
  }

  private void resumeReplica() {
    host.threadStalled = false;
    shard.runSteps(200);
  }

  /** Returns the keys that were estimated. */
  private List<byte[]> readNewKeys(ReplicaReader reader, int count) {
    List<byte[]> estimatedKeys = new ArrayList<>();
    ReadResult result = new ReadResult();
    reader.beginPipeline();
    for (int index = 0; index < count; index++) {
      byte[] key = Integer.toString(keyCount++).getBytes(US_ASCII);
      if (reader.tryRead(key, 0, key.length, Slots.computeSlot(key), options, result)
          && result.path == ReadPath.ESTIMATE) {
        estimatedKeys.add(key);
      }
    }
    return estimatedKeys;
  }
}
