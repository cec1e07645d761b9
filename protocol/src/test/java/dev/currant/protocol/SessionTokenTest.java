package dev.currant.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

final class SessionTokenTest {
  @Test
  void textMergesByMaximumForEveryRegionCount() {
    for (int regionCount = 1; regionCount <= Limits.MAX_REPLICA_COUNT; regionCount++) {
      SessionToken source = new SessionToken("shop", regionCount);
      source.mergeClock(0, 7);
      SessionToken target = source.copyToken();
      source.mergeClock(regionCount - 1, Long.MAX_VALUE);
      byte[] buffer = new byte[3 + source.getTextLength()];
      source.writeText(buffer, 3);
      target.mergeText(buffer, 3, source.getTextLength());
      assertThat(target.encodeText()).isEqualTo(source.encodeText());
      assertThat(buffer).endsWith(source.encodeText());
    }
  }

  @Test
  void foreignAndDamagedTokensAreRefused() {
    SessionToken token = new SessionToken("shop", 3);
    byte[] foreign = new SessionToken("other", 3).encodeText();
    assertThatThrownBy(() -> token.mergeText(foreign, 0, foreign.length))
        .hasMessageContaining("another cluster");
    byte[] text = token.encodeText();
    assertThatThrownBy(() -> token.mergeText(text, 0, text.length - 4))
        .hasMessageContaining("malformed");
    text[9] = '!';
    assertThatThrownBy(() -> token.mergeText(text, 0, text.length))
        .hasMessageContaining("malformed");
  }
}
