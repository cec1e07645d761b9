package dev.currant.bench.stages;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.currant.bench.runtime.Timeline;
import dev.currant.client.internal.trace.RequestTrace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StageSamplerTest {
  private static final long MILLISECOND = 1_000_000;

  @TempDir Path directory;

  @Test
  void rangesHaveTheMeansOfTheirOwnReadsAfterTheWarmUp() throws IOException {
    StageSampler sampler = createSampler();
    addPlainRead(sampler, /* scheduledNanos= */ -1, /* queueMillis= */ 500);
    for (int index = 0; index < 1000; index++) {
      addPlainRead(sampler, index, index < 10 ? 20 : 1);
    }
    addPlainRead(sampler, /* scheduledNanos= */ -1, /* queueMillis= */ 500);

    List<StageRow> rows =
        StageRow.summarizeBuckets(sampler.finishSampling()).stream()
            .filter(row -> row.group().equals(StageRow.ALL_GROUPS))
            .toList();

    assertThat(rows).map(StageRow::readCount).containsExactly(200L, 10L);
    assertThat(rows.getFirst().millisByStage().get("queue")).isCloseTo(1, within(1e-6));
    assertThat(rows.getLast().millisByStage().get("queue")).isCloseTo(20, within(1e-6));
    assertThat(rows.getLast().totalMillis()).isCloseTo(22, within(1e-6));
    assertThat(readSlowReads())
        .hasSize(10)
        .allMatch(line -> line.endsWith(",plain,a,a0,sent,1,1,22000,0,20000,0,0,0,2000,0,0"));
  }

  @Test
  void slowReadsAreBoundedAndWeighted() throws IOException {
    StageSampler sampler = createSampler();
    for (int index = 0; index < 3 * StageSampler.MAX_SLOW_READ_COUNT; index++) {
      addPlainRead(sampler, index, /* queueMillis= */ 20);
    }
    sampler.finishSampling();

    assertThat(readSlowReads())
        .hasSize(StageSampler.MAX_SLOW_READ_COUNT)
        .allMatch(line -> line.contains(",sent,1,3,22000,"));
  }

  @Test
  void hedgedReadCountsTheRoundTripOfTheAttemptThatAnswered() {
    ReadTimer timer = new ReadTimer();
    RequestTrace trace = RequestTrace.createTrace(timer::recordTrace);
    trace.startNanos = MILLISECOND;
    trace.recordEnqueue(MILLISECOND);
    trace.recordSend(/* attemptBit= */ 1, /* awaitsLease= */ false, 3 * MILLISECOND);
    trace.recordEnqueue(5 * MILLISECOND);
    trace.recordSend(/* attemptBit= */ 8, /* awaitsLease= */ false, 6 * MILLISECOND);
    trace.recordReply(/* attemptBit= */ 8, "a0-r1", 10 * MILLISECOND, 15 * MILLISECOND);
    long scheduledNanos = System.nanoTime() - 15 * MILLISECOND;
    trace.finishTrace(15 * MILLISECOND);

    assertThat(timer.computeStageMicros(scheduledNanos, scheduledNanos, System.nanoTime()))
        .containsAllEntriesOf(
            Map.of(
                Stage.CACHE_WAIT, 0L,
                Stage.SEND_DELAY, 2000L,
                Stage.RETRY, 3000L,
                Stage.ROUND_TRIP, 4000L,
                Stage.LATE_POLL, 5000L));
    assertThat(timer.getReadClass()).isEqualTo("repeated");
    assertThat(timer.getNodeId()).isEqualTo("a0-r1");
  }

  private StageSampler createSampler() {
    var sampler =
        new StageSampler(new StageOptions(1, directory.resolve("slow.csv")), List.of("a"));
    sampler.setTimeline(new Timeline(0));
    return sampler;
  }

  private List<String> readSlowReads() throws IOException {
    return Files.readAllLines(directory.resolve("slow.csv")).stream().skip(1).toList();
  }

  private static void addPlainRead(StageSampler sampler, long scheduledNanos, int queueMillis) {
    ReadTimer timer = sampler.sampleRead();
    long encodeNanos = scheduledNanos + queueMillis * MILLISECOND;
    long replyNanos = encodeNanos + 2 * MILLISECOND;
    timer.recordCommand("a0", encodeNanos, replyNanos);
    sampler.addRead(
        timer,
        new StageSampler.Read("plain", 0, 1, false, scheduledNanos, scheduledNanos, replyNanos));
  }
}
