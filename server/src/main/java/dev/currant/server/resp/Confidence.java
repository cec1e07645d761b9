package dev.currant.server.resp;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;

/**
 * Converts confidences between decimal text, integer billionths and doubles. A requested confidence
 * is rounded up at each step and a reached one down, so a reply never overstates its confidence and
 * never prints less than was requested.
 */
public final class Confidence {
  public static final int ONE = 1_000_000_000;
  public static final int INVALID = -1;
  static final int DIGIT_COUNT = 9;

  private static final int MAX_TEXT_BYTES = 64;
  private static final BigDecimal ONE_BILLIONTH = BigDecimal.ONE.movePointLeft(DIGIT_COUNT);

  private Confidence() {}

  /** Returns a decimal from 0 to 1 in billionths, rounded up, or {@link #INVALID}. */
  public static int parseBillionths(byte[] buffer, int offset, int length) {
    if (length == 1 && (buffer[offset] == '0' || buffer[offset] == '1')) {
      return (buffer[offset] - '0') * ONE;
    }
    boolean plain =
        length > 2
            && length <= DIGIT_COUNT + 2
            && buffer[offset] == '0'
            && buffer[offset + 1] == '.';
    int billionths = 0;
    for (int index = 2; plain && index < DIGIT_COUNT + 2; index++) {
      int digit = index < length ? buffer[offset + index] - '0' : 0;
      plain = digit >= 0 && digit <= 9;
      billionths = 10 * billionths + digit;
    }
    return plain ? billionths : parseGeneralDecimal(buffer, offset, length);
  }

  /** Returns the smallest double that is at least {@code billionths}. */
  public static double convertToDouble(int billionths) {
    double nearest = (double) billionths / ONE;
    return Math.fma(nearest, ONE, -billionths) < 0 ? Math.nextUp(nearest) : nearest;
  }

  /** Returns the greatest number of billionths that is at most {@code confidence}. */
  public static int roundDown(double confidence) {
    if (confidence >= 1) {
      return ONE;
    }
    int billionths = (int) (confidence * ONE);
    return Math.fma(confidence, ONE, -billionths) < 0 ? billionths - 1 : billionths;
  }

  private static int parseGeneralDecimal(byte[] buffer, int offset, int length) {
    if (length > MAX_TEXT_BYTES) {
      return INVALID;
    }
    BigDecimal value;
    try {
      value = new BigDecimal(new String(buffer, offset, length, StandardCharsets.US_ASCII));
    } catch (NumberFormatException exception) {
      return INVALID;
    }
    if (value.signum() < 0 || value.compareTo(BigDecimal.ONE) > 0) {
      return INVALID;
    }
    // Rescaling a value with a large negative exponent would take unbounded time.
    if (value.compareTo(ONE_BILLIONTH) < 0) {
      return value.signum();
    }
    return value.setScale(DIGIT_COUNT, RoundingMode.CEILING).unscaledValue().intValueExact();
  }
}
