package dev.currant.server.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class GlobPatternTest {
  @ParameterizedTest
  @CsvSource({
    "*,'',true", "a*b*c,aXbbYc,true", "a*b*c,aXbbYcd,false", "h?llo,hello,true", "h?llo,hllo,false",
    "[a-c]x,bx,true", "[^a-c]x,bx,false", "[a-]x,-x,true", "a\\*,a*,true", "a\\*,ab,false",
    "[ab,a,true", "a\\,a\\,true", "*a*a*a*a*a*a*a*a*b,aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa,false"
  })
  void patternMatchesAsExpected(String pattern, String text, boolean expected) {
    assertThat(GlobPattern.matchesPattern(pattern.getBytes(UTF_8), text.getBytes(UTF_8)))
        .isEqualTo(expected);
  }

  /** Bug 1720. */
  @ParameterizedTest
  @CsvSource({"a,true", "b,false", "-,true", "c,true"})
  void escapedCharacterStartsNoRange(String text, boolean expected) {
    patternMatchesAsExpected("[\\a-c]", text, expected);
  }
}
