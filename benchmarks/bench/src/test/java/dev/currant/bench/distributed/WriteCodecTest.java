package dev.currant.bench.distributed;

import static dev.currant.history.WriteRecord.Outcome.ACKNOWLEDGED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.history.Operation;
import dev.currant.history.WriteRecord;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WriteCodecTest {
  private static final long SENDER_OFFSET_NANOS = 40_000_000_000L;
  private static final long RECEIVER_OFFSET_NANOS = -70_000_000;
  private static final int MAX_DELAY_NANOS = 1_000_000;

  private final Random random = new Random(1);

  @Test
  void movesWritesNeitherLaterNorBehindHorizonWhileEstimatesChange() {
    WriteCodec encoder = new WriteCodec();
    WriteCodec decoder = new WriteCodec();
    long horizonNanos = Long.MIN_VALUE;
    for (long referenceNanos = 0; referenceNanos < 100_000_000; referenceNanos += 100_000) {
      ClockEstimate sender = measureOffset(referenceNanos, SENDER_OFFSET_NANOS);
      ClockEstimate receiver = measureOffset(referenceNanos, RECEIVER_OFFSET_NANOS);
      long sentNanos = referenceNanos - SENDER_OFFSET_NANOS;
      var write = new WriteRecord(sentNanos, sentNanos + 10, 7, 0, 9, true, ACKNOWLEDGED, 11);
      List<WriteRecord> decoded = new ArrayList<>();
      decoder.decodeWrites(
          encoder.encodeWrites(List.of(write), sender), receiver.invertEstimate(), decoded::add);

      WriteRecord moved = decoded.getFirst();
      long exactNanos = referenceNanos + 10 - RECEIVER_OFFSET_NANOS;
      assertThat(moved.receivedNanos()).isBetween(exactNanos - 5 * MAX_DELAY_NANOS, exactNanos);
      assertThat(moved.sentNanos()).isBetween(horizonNanos, moved.receivedNanos());
      assertThat(moved)
          .isEqualTo(
              new WriteRecord(
                  moved.sentNanos(),
                  moved.receivedNanos(),
                  7,
                  Operation.OTHER_PROCESS,
                  9,
                  true,
                  ACKNOWLEDGED,
                  11,
                  moved.receiptErrorNanos()));
      assertThat(moved.receivedNanos() + moved.receiptErrorNanos())
          .isBetween(exactNanos, exactNanos + 5 * MAX_DELAY_NANOS);
      horizonNanos =
          decoder.advanceHorizon(
              encoder.advanceHorizon(sentNanos + 1, sender), receiver.invertEstimate());
    }
  }

  @Test
  void decodesConcatenatedBatchesOfAnyValues() {
    ClockEstimate exact = new ClockEstimate(0, 0, 0);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    List<WriteRecord> expected = new ArrayList<>();
    for (int writeCount : new int[] {3, 0, 200}) {
      List<WriteRecord> batch = new ArrayList<>();
      while (batch.size() < writeCount) {
        WriteRecord.Outcome outcome = List.of(WriteRecord.Outcome.values()).get(random.nextInt(3));
        batch.add(
            new WriteRecord(
                -3000,
                2000,
                random.nextInt(Integer.MAX_VALUE),
                Operation.OTHER_PROCESS,
                random.nextInt(Integer.MAX_VALUE),
                random.nextBoolean(),
                outcome,
                outcome == ACKNOWLEDGED ? random.nextLong(Long.MAX_VALUE) : -1));
      }
      bytes.writeBytes(new WriteCodec().encodeWrites(batch, exact));
      expected.addAll(batch);
    }
    List<WriteRecord> decoded = new ArrayList<>();
    new WriteCodec().decodeWrites(bytes.toByteArray(), exact, decoded::add);
    assertThat(decoded).isEqualTo(expected);
  }

  @Test
  void detectsClockThatStopped() {
    ClockEstimate first = measureOffset(0, 0);
    assertThat(first.contradictsEstimate(measureOffset(20_000_000, 0))).isFalse();
    assertThat(first.contradictsEstimate(measureOffset(20_000_000, 5_000_000))).isTrue();
  }

  /** Measures over a link whose two directions have unrelated delays. */
  private ClockEstimate measureOffset(long referenceNanos, long offsetNanos) {
    long localNanos = referenceNanos - offsetNanos;
    return ClockEstimate.measureOffset(
        localNanos - random.nextInt(MAX_DELAY_NANOS),
        referenceNanos,
        localNanos + random.nextInt(MAX_DELAY_NANOS));
  }
}
