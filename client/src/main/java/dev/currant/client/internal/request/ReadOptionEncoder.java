package dev.currant.client.internal.request;

import dev.currant.client.RequestOptions;
import dev.currant.protocol.Limits;
import dev.currant.protocol.resp.RespEncoder;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;

/** Encodes the options of reads, and caches the text of recent confidences. Not thread-safe. */
final class ReadOptionEncoder {
  /** The confidence of a command that states none. */
  private static final double DEFAULT_CONFIDENCE = 0.999;

  private static final byte[] QUORUM = RespEncoder.encodeArguments("QUORUM");

  /** MAXVALUE, which every release accepts, asks for the attributes of each row. */
  private static final byte[] ROW_ATTRIBUTES =
      RespEncoder.encodeArguments("MAXVALUE", Integer.toString(Limits.MAX_VALUE_BYTES));

  private static final int CACHE_SIZE = 61;

  /** A node rounds up likewise, and limits the length of the text. */
  private static final int CONFIDENCE_DECIMAL_COUNT = 9;

  private final double[] confidences = new double[CACHE_SIZE];
  private final byte[][] encodedConfidences = new byte[CACHE_SIZE][];

  ReadOptionEncoder() {
    Arrays.fill(confidences, Double.NaN);
  }

  static int countArguments(RequestOptions options) {
    return (options.getConfidence() == DEFAULT_CONFIDENCE ? 0 : 2) + (options.isQuorum() ? 1 : 0);
  }

  static int countAttributeArguments(RequestOptions options, boolean fetchesDeadlines) {
    return (options.fetchesWriteVersion() || fetchesDeadlines ? 2 : 0)
        + (options.fetchesMetadata() ? 1 : 0);
  }

  /** Only reads of whole rows take this option. */
  static void encodeAttributeOptions(
      RequestOptions options, boolean fetchesDeadlines, RespEncoder writer) {
    if (options.fetchesWriteVersion() || fetchesDeadlines) {
      writer.writeRaw(ROW_ATTRIBUTES);
    }
    if (options.fetchesMetadata()) {
      writer.writeBulk("WITHMETADATA");
    }
  }

  void encodeOptions(RequestOptions options, RespEncoder writer) {
    if (options.getConfidence() != DEFAULT_CONFIDENCE) {
      writer.writeRaw(encodeConfidence(options.getConfidence()));
    }
    if (options.isQuorum()) {
      writer.writeRaw(QUORUM);
    }
  }

  private byte[] encodeConfidence(double confidence) {
    int index = Math.floorMod(Double.hashCode(confidence), CACHE_SIZE);
    if (confidences[index] != confidence) {
      confidences[index] = confidence;
      BigDecimal decimal = BigDecimal.valueOf(confidence);
      int decimalCount = Math.min(decimal.scale(), CONFIDENCE_DECIMAL_COUNT);
      encodedConfidences[index] =
          RespEncoder.encodeArguments(
              "CONFIDENCE", decimal.setScale(decimalCount, RoundingMode.CEILING).toPlainString());
    }
    return encodedConfidences[index];
  }
}
