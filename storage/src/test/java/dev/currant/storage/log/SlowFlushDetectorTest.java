package dev.currant.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SlowFlushDetectorTest {
  private static final long MILLISECOND = 1_000_000;

  @Test
  void diskIsSlowOnlyDuringAndJustAfterALongFlush() {
    SlowFlushDetector detector = new SlowFlushDetector(0);
    detector.recordStart(0);
    detector.recordEnd(5 * MILLISECOND);
    assertThat(detector.isDiskSlow(90 * MILLISECOND)).isFalse();

    detector.recordStart(100 * MILLISECOND);
    assertThat(detector.isDiskSlow(110 * MILLISECOND)).isFalse();
    assertThat(detector.isDiskSlow(200 * MILLISECOND)).isTrue();

    detector.recordEnd(300 * MILLISECOND);
    assertThat(detector.isDiskSlow(400 * MILLISECOND)).isTrue();
    assertThat(detector.isDiskSlow(900 * MILLISECOND)).isFalse();
  }
}
