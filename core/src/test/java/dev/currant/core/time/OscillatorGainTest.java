package dev.currant.core.time;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OscillatorGainTest {
  @ParameterizedTest
  @CsvSource({"200, 20", "-200, 0", "83333, 50"})
  void countsOnlyAGainThatAnOscillatorCanHave(long gainPpm, long expectedMillis) {
    OscillatorGain gain = new OscillatorGain(/* wallOffsetNanos= */ 0, /* nowNanos= */ 0);
    long totalNanos = 0;
    for (long nowNanos = 0; nowNanos <= 100 * SECOND; nowNanos += 10 * MILLISECOND) {
      totalNanos = gain.recordWallOffset(-nowNanos * gainPpm / 1_000_000, nowNanos);
    }
    assertThat(totalNanos).isEqualTo(expectedMillis * MILLISECOND);
  }
}
