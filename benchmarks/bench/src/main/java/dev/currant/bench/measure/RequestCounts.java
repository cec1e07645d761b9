package dev.currant.bench.measure;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * One process's {@link RequestStatistics} in a form that can be sent as JSON and summed. A
 * histogram is in HdrHistogram's compressed encoding, as Base64.
 */
public record RequestCounts(
    List<Row> rows, List<KindRow> kindRows, List<Interval> intervals, String sendDelayMicros) {
  /** The state of a {@link RequestCounter}. */
  public record Counter(
      String successMicros,
      long failedRequestCount,
      long itemCount,
      long failedItemCount,
      long estimateItemCount,
      long quorumItemCount,
      long leaseItemCount) {}

  /** The requests of one row of the report. */
  public record Row(RequestGroup group, Counter counter) {}

  /** The reads of one kind. */
  public record KindRow(ReadKind.Group group, Counter counter) {}

  /** One counter of {@link IntervalStatistics}. */
  public record Interval(int intervalIndex, int counterIndex, Counter counter) {}

  static String encodeHistogram(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int byteCount = histogram.encodeIntoCompressedByteBuffer(buffer);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), byteCount));
  }

  static Histogram decodeHistogram(String text) {
    try {
      return Histogram.decodeFromCompressedByteBuffer(
          ByteBuffer.wrap(Base64.getDecoder().decode(text)), 0);
    } catch (DataFormatException exception) {
      throw new IllegalStateException("a load process sent a damaged histogram", exception);
    }
  }
}
