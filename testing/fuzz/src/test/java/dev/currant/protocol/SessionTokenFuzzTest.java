package dev.currant.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.fuzz.Fuzzer;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class SessionTokenFuzzTest {
  @Test
  void mutatedTokenIsRefusedWithoutEffectOrLowersNoClock() {
    int[] outcomeCounts = new int[2];
    Fuzzer.runCases(
        100_000,
        random -> {
          int regionCount = random.nextInt(1, Limits.MAX_REPLICA_COUNT + 1);
          SessionToken original = createToken(random, regionCount);
          SessionToken target = original.copyToken();
          byte[] text = Fuzzer.mutateBytes(random, createToken(random, regionCount).encodeText());
          try {
            target.mergeText(text, 0, text.length);
            outcomeCounts[0]++;
            SessionToken merged = original.copyToken();
            merged.mergeText(target.encodeText(), 0, target.getTextLength());
            assertThat(merged.encodeText()).isEqualTo(target.encodeText());
          } catch (IllegalArgumentException refusal) {
            outcomeCounts[1]++;
            assertThat(refusal).hasMessageStartingWith("session token ");
            assertThat(target.encodeText()).isEqualTo(original.encodeText());
          }
        });
    assertThat(outcomeCounts).as("accepted and refused tokens").doesNotContain(0);
  }

  private static SessionToken createToken(SplittableRandom random, int regionCount) {
    SessionToken token = new SessionToken("shop", regionCount);
    for (int regionIndex = 0; regionIndex < regionCount; regionIndex++) {
      token.mergeClock(regionIndex, random.nextLong(Long.MAX_VALUE));
    }
    return token;
  }
}
