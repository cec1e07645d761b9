package dev.currant.core.wire;

import static dev.currant.core.time.Times.DISTANT_FUTURE;
import static dev.currant.core.time.Times.DISTANT_PAST;
import static dev.currant.core.time.Times.SECOND;
import static dev.currant.core.wire.DueBounds.RESOLUTION_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DueBoundsTest {
  private static final long ORIGIN_NANOS = 1000 * SECOND;

  @Test
  void encodingOnlyWidensTheBounds() {
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 1000; count++) {
      long latestNanos = ORIGIN_NANOS + random.nextLong(-10 * SECOND, 10 * SECOND);
      DueBounds sent =
          new DueBounds(
              latestNanos - random.nextLong(SECOND / 2),
              latestNanos,
              random.nextBoolean(),
              random.nextLong(SECOND));

      DueBounds received = encodeAndDecode(sent);

      assertThat(sent.earliestNanos() - received.earliestNanos()).isBetween(0L, RESOLUTION_NANOS);
      assertThat(received.latestNanos() - sent.latestNanos()).isBetween(0L, RESOLUTION_NANOS);
      assertThat(sent.excessNanos() - received.excessNanos()).isBetween(0L, RESOLUTION_NANOS);
      assertThat(received.settles()).isEqualTo(sent.settles());
    }
  }

  @Test
  void boundsBeyondTheEncodedRangeBecomeUnknown() {
    DueBounds unknown = new DueBounds(DISTANT_PAST, DISTANT_FUTURE, false, 0);

    assertThat(encodeAndDecode(unknown)).isEqualTo(unknown);
    assertThat(encodeAndDecode(new DueBounds(ORIGIN_NANOS - SECOND, ORIGIN_NANOS, true, 0)))
        .isEqualTo(new DueBounds(DISTANT_PAST, ORIGIN_NANOS, true, 0));
  }

  @Test
  void deferralSurvivesTheEncoding() {
    DueBounds bounds =
        new DueBounds(ORIGIN_NANOS, ORIGIN_NANOS, false, 0, new VoteDeferral(0b11000, 250));
    assertThat(encodeAndDecode(bounds)).isEqualTo(bounds);
  }

  private static DueBounds encodeAndDecode(DueBounds bounds) {
    ByteBuffer buffer = ByteBuffer.allocate(bounds.getEncodedBytes());
    bounds.encodeTo(buffer, ORIGIN_NANOS);
    return DueBounds.decodeFrom(buffer.flip(), ORIGIN_NANOS);
  }
}
