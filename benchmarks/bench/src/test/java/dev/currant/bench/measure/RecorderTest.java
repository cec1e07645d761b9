package dev.currant.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;

class RecorderTest {
  @Test
  void keepsHorizonAtOrBeforeRequestInFlight() {
    Recorder recorder = new Recorder();
    long sentNanos = recorder.startRequest();
    assertThat(recorder.swapBatch(new Recorder.Batch()).horizonNanos)
        .isLessThanOrEqualTo(sentNanos);
    BitSet shards = new BitSet();
    shards.set(1);
    shards.set(332);
    var sample =
        new RequestSample(3, 2, true, -5, sentNanos, sentNanos + 1, shards, 10_000, 3, 2, 1, 4);
    recorder.finishRequest(sample);
    Recorder.Batch batch = recorder.swapBatch(new Recorder.Batch());
    assertThat(batch.inFlightCount).isZero();
    assertThat(RequestSample.unpackSample(batch.samples, 0)).isEqualTo(sample);
    assertThat(RequestSample.countPackedWords(batch.samples, 0)).isEqualTo(batch.samples.size());
  }
}
