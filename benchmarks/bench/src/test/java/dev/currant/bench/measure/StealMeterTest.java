package dev.currant.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StealMeterTest {
  @Test
  void parsesTheEighthCounter() {
    assertThat(StealMeter.parseStealSeconds("cpu  2780 0 1936 33746 66 0 155 184 0 0"))
        .isEqualTo(1.84);
  }
}
