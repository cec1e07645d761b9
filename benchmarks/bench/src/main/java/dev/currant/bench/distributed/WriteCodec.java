package dev.currant.bench.distributed;

import dev.currant.history.Operation;
import dev.currant.history.WriteRecord;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/**
 * Encodes or decodes one stream of writes, and moves their times to the other clock. Every time
 * becomes the earliest that it can have been, so a read that the clock error leaves in doubt
 * follows the acknowledgement, and counts as stale. One thread owns it.
 */
final class WriteCodec {
  private static final long NANOS_PER_MICRO = 1_000;
  private static final List<WriteRecord.Outcome> OUTCOMES = List.of(WriteRecord.Outcome.values());

  /** On the target clock. No later write was sent before it, whatever a new estimate says. */
  private long horizonNanos = Long.MIN_VALUE;

  /** Returns the horizon on the target clock, after a batch with {@code sourceHorizonNanos}. */
  long advanceHorizon(long sourceHorizonNanos, ClockEstimate estimate) {
    boolean isInfinite =
        sourceHorizonNanos == Long.MIN_VALUE || sourceHorizonNanos == Channel.WriteBatch.END;
    horizonNanos =
        Math.max(
            horizonNanos,
            isInfinite ? sourceHorizonNanos : estimate.computeEarliestNanos(sourceHorizonNanos));
    return horizonNanos;
  }

  /**
   * Encodes differences as variable-length integers, about 18 bytes per write, since the hub sends
   * every write to every process. Encodings can be concatenated.
   */
  byte[] encodeWrites(List<WriteRecord> writes, ClockEstimate estimate) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    writeNumber(output, writes.size());
    long previousReceivedMicros = 0;
    long previousVersion = 0;
    int previousWriteId = 0;
    for (WriteRecord write : writes) {
      long sentMicros = Math.floorDiv(convertTime(write.sentNanos(), estimate), NANOS_PER_MICRO);
      long receivedMicros =
          Math.floorDiv(convertTime(write.receivedNanos(), estimate), NANOS_PER_MICRO);
      long latestMicros =
          Math.ceilDiv(estimate.computeLatestNanos(write.receivedNanos()), NANOS_PER_MICRO);
      writeNumber(output, receivedMicros - previousReceivedMicros);
      writeNumber(output, receivedMicros - sentMicros);
      writeNumber(output, latestMicros - receivedMicros);
      writeNumber(output, write.writeId() - previousWriteId);
      writeNumber(output, write.version() - previousVersion);
      writeNumber(output, write.keyIndex());
      output.write(OUTCOMES.indexOf(write.outcome()) << 1 | (write.isDelete() ? 1 : 0));
      previousReceivedMicros = receivedMicros;
      previousVersion = write.version();
      previousWriteId = write.writeId();
    }
    return output.toByteArray();
  }

  void decodeWrites(byte[] bytes, ClockEstimate estimate, Consumer<WriteRecord> consumer) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    while (buffer.hasRemaining()) {
      long receivedMicros = 0;
      long version = 0;
      int writeId = 0;
      for (long remaining = readNumber(buffer); remaining > 0; remaining--) {
        receivedMicros += readNumber(buffer);
        long sentMicros = receivedMicros - readNumber(buffer);
        long latestMicros = receivedMicros + readNumber(buffer);
        writeId += (int) readNumber(buffer);
        version += readNumber(buffer);
        int keyIndex = (int) readNumber(buffer);
        int flags = buffer.get();
        long receivedNanos = convertTime(receivedMicros * NANOS_PER_MICRO, estimate);
        long latestNanos = estimate.computeLatestNanos(latestMicros * NANOS_PER_MICRO);
        consumer.accept(
            new WriteRecord(
                convertTime(sentMicros * NANOS_PER_MICRO, estimate),
                receivedNanos,
                keyIndex,
                Operation.OTHER_PROCESS,
                writeId,
                (flags & 1) != 0,
                OUTCOMES.get(flags >> 1),
                version,
                Math.max(0, latestNanos - receivedNanos)));
      }
    }
  }

  /** Writes seven bits per byte, with the sign in the lowest bit. */
  private static void writeNumber(ByteArrayOutputStream output, long value) {
    long bits = (value << 1) ^ (value >> 63);
    for (; (bits & ~0x7fL) != 0; bits >>>= 7) {
      output.write((int) bits | 0x80);
    }
    output.write((int) bits);
  }

  private static long readNumber(ByteBuffer buffer) {
    long bits = 0;
    byte next = -1;
    for (int shift = 0; next < 0; shift += 7) {
      next = buffer.get();
      bits |= (next & 0x7fL) << shift;
    }
    return (bits >>> 1) ^ -(bits & 1);
  }

  private long convertTime(long timeNanos, ClockEstimate estimate) {
    return Math.max(horizonNanos, estimate.computeEarliestNanos(timeNanos));
  }
}
