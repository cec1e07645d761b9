package dev.currant.core.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.wire.HoldPromise;
import dev.currant.core.wire.StreamIdentity;
import dev.currant.core.wire.Watermark;
import org.junit.jupiter.api.Test;

class IncomingStreamTest {
  @Test
  void fetchCountsOnlyOnceItsSenderHasOutlivedIt() {
    IncomingStream stream = new IncomingStream(1);
    stream.setWatermark(createWatermark(10), 20);
    stream.markRowsFetched(30);
    assertThat(stream.isSynchronized(0)).isFalse();

    stream.setWatermark(createWatermark(31), 40);

    assertThat(stream.isSynchronized(0)).isTrue();
  }

  private static Watermark createWatermark(long echoNanos) {
    return new Watermark(
        new StreamIdentity(1, true, true, 100), 0, 0, 0, echoNanos, new HoldPromise(0, 0, 0), 0, 0);
  }
}
