package dev.currant.protocol.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.ProtocolException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RespReaderTest {
  /** Bug 1547: a deadline may have 19 digits. */
  @ParameterizedTest
  @ValueSource(longs = {0, 999_999_999_999_999_999L, 1_000_000_000_000_000_000L, Long.MAX_VALUE})
  void readsEveryNonNegativeLong(long number) throws ProtocolException {
    assertThat(createReader(":" + number).readInteger()).isEqualTo(number);
    assertThat(createReader("+" + number).readDecimalString()).isEqualTo(number);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "-1", "9223372036854775808", "9999999999999999999", "18446744073709551617"})
  void rejectsNumbersOutsideThatRange(String text) {
    assertThatThrownBy(createReader(":" + text)::readInteger).isInstanceOf(ProtocolException.class);
  }

  private static RespReader createReader(String line) {
    byte[] bytes = (line + "\r\n").getBytes(US_ASCII);
    RespReader reader = new RespReader();
    reader.startReply(bytes, 0, bytes.length);
    return reader;
  }
}
