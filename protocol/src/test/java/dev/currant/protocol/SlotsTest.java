package dev.currant.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SlotsTest {
  private static int computeSlot(String key) {
    return Slots.computeSlot(key.getBytes(UTF_8));
  }

  @Test
  void matchesCheckValueOfCrc16Xmodem() {
    assertThat(computeSlot("123456789")).isEqualTo(0x31c3);
  }

  @Test
  void hashesOnlyFirstNonEmptyHashTag() {
    assertThat(computeSlot("price{item7}{x}")).isEqualTo(computeSlot("item7"));
    assertThat(computeSlot("a{{b}}")).isEqualTo(computeSlot("{b"));
    assertThat(computeSlot("a{}{b}")).isNotEqualTo(computeSlot("b"));
  }
}
