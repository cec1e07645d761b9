package dev.currant.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.WaitReason;
import dev.currant.core.spi.Clock;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ReadStagesTest implements Clock {
  private static final long MILLISECOND = 1_000_000;

  private final ReadStages stages = new ReadStages(this);
  private final Map<String, Object> fields = new LinkedHashMap<>();
  private long nowNanos;

  @Test
  void bucketHasTheWeightedSumOfEachStage() {
    addRead(/* gateMillis= */ 4);
    addRead(/* gateMillis= */ 4);
    stages.describeBuckets(fields);

    assertThat(fields)
        .hasToString(
            "{untagged_11585=count=6,input=6000,order=12000,send=18000,gate_due_time=24000}");
  }

  @Test
  void onlyTheLatestSlowReadsAreListed() {
    for (int index = 0; index <= ReadStages.MAX_SLOW_READ_COUNT; index++) {
      addRead(/* gateMillis= */ 4);
      stages.startTrace(/* tagged= */ true, 1, nowNanos, 0).recordSend();
    }
    stages.describeSlowReads(fields);

    assertThat(fields).hasSize(ReadStages.MAX_SLOW_READ_COUNT).doesNotContainKey("read0");
    assertThat(fields.get("read1"))
        .hasToString(
            "start_us=10000,kind=untagged,weight=3,socket=0,input=1000,gate=4000,order=2000,send=3000,reason=due_time");
  }

  private void addRead(int gateMillis) {
    nowNanos += MILLISECOND;
    ReadTrace trace = stages.startTrace(/* tagged= */ false, 3, nowNanos - MILLISECOND, 0);
    nowNanos += gateMillis * MILLISECOND;
    trace.recordCompletion(WaitReason.DUE_TIME);
    nowNanos += 2 * MILLISECOND;
    trace.recordEncoding();
    nowNanos += 3 * MILLISECOND;
    trace.recordSend();
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallNanos() {
    return nowNanos;
  }
}
