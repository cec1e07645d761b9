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

  @Test
  void reusedTokenFollowsEveryChangeOfTextAndClocks() {
    SessionToken reused = new SessionToken("cluster", 3);
    for (int trial = 0; trial < 20; trial++) {
      SessionToken source = new SessionToken("cluster", 3);
      source.mergeClock(trial / 2 % 3, trial / 2);
      byte[] text = source.encodeText();
      reused.clearClocks();
      reused.mergeText(text, 0, text.length);
      byte[] written = new byte[text.length];
      reused.writeText(written, 0);
      assertThat(written).isEqualTo(text);

      text[text.length - 1] = '!';
      for (int attempt = 0; attempt < 2 * (trial % 2); attempt++) {
        assertThatThrownBy(() -> reused.mergeText(text, 0, text.length))
            .hasMessageContaining("malformed");
      }
    }
  }

  @Test
  void localClockBecomesRemoteOnlyThroughTheTextForm() {
    SessionToken token = new SessionToken("cluster", 3);
    token.mergeLocalClock(4, 90);
    token.mergeClock(1, 50);
    token.mergeToken(token.copyToken());
    assertThat(token.copyToken().getHighestRemoteClock()).isEqualTo(50);

    byte[] text = token.encodeText();
    token.clearClocks();
    assertThat(token.getHighestRemoteClock()).isZero();
    token.mergeText(text, 0, text.length);
    assertThat(token.getHighestRemoteClock()).isEqualTo(90);
  }
}
