package dev.currant.protocol.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Compares each function with the JDK's. */
class WordsTest {
  private static final Pattern SHORT_HEADER = Pattern.compile("(?s).([0-9]{1,3})\r\n");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void parsesShortHeadersAndFindsLineFeeds() {
    for (int count = 0; count < 50_000; count++) {
      StringBuilder text = new StringBuilder();
      random.ints(12, 0, 10).forEach(index -> text.append("\r\r\n\n059/:\u008a".charAt(index)));
      byte[] bytes = text.toString().getBytes(ISO_8859_1);
      Matcher matcher = SHORT_HEADER.matcher(text);
      int header = Words.parseShortHeader(bytes, 0);
      if (matcher.lookingAt()) {
        assertThat(Words.getHeaderNumber(header)).isEqualTo(Integer.parseInt(matcher.group(1)));
        assertThat(Words.getHeaderBytes(header)).isEqualTo(matcher.end());
      } else {
        assertThat(header).isEqualTo(Words.NO_HEADER);
      }
      int start = random.nextInt(bytes.length);
      int end = random.nextInt(start, bytes.length + 1);
      assertThat(Words.findLineFeed(bytes, start, end))
          .isEqualTo(Math.min(end, (text + "\n").indexOf('\n', start)));
    }
  }

  @Test
  void parsesHexDigitsWithEveryByteAtEveryIndex() {
    for (int index = 0; index < Long.BYTES; index++) {
      for (int character = 0; character < 256; character++) {
        byte[] bytes = HexFormat.of().toHexDigits(random.nextInt()).getBytes(ISO_8859_1);
        bytes[index] = (byte) character;
        assertThat(Words.parseHexDigits(bytes, 0))
            .isEqualTo(
                HexFormat.isHexDigit(character)
                    ? HexFormat.fromHexDigitsToLong(new String(bytes, ISO_8859_1))
                    : -1);
      }
    }
  }

  @Test
  void formatsEveryGroupOfFourDigitsInBothHalves() {
    byte[] bytes = new byte[Long.BYTES];
    for (int group = 0; group < 10_000; group++) {
      int value = 10_000 * group + 9_999 - group;
      Words.putEightDigits(bytes, 0, value);
      assertThat(new String(bytes, ISO_8859_1)).isEqualTo("%08d".formatted(value));
    }
  }
}
