package dev.currant.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HealthReplyFieldsTest {
  @ParameterizedTest
  @ValueSource(strings = {"READY", "DEGRADED 5", "READY 5 2 MOVING"})
  void unknownFieldsAreIgnored(String text) {
    assertThat(HealthReply.parseText(text + " load=7 zone=a").formatText()).isEqualTo(text);
  }
}
