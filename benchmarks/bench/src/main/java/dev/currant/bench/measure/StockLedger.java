package dev.currant.bench.measure;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Checks the decrements and reads of one stock counter. A request's {@code ceiling} is {@link
 * #getCeiling} from before it was sent. Thread-safe.
 */
public final class StockLedger {
  /**
   * The outcome of one counter's check.
   *
   * @param violationCount replies that no order of the requests explains, and units that are
   *     missing from the counter or were not deducted from it
   */
  public record Summary(
      String trafficName,
      int stock,
      long soldCount,
      long unknownCount,
      long remainingCount,
      long violationCount) {}

  /**
   * The replies that one load process has received.
   *
   * @param remainingCount the counter's value after the requests of all processes have ended
   */
  @SuppressWarnings("ArrayRecordComponent") // Parts are only serialized and merged.
  public record Part(
      String trafficName,
      int stock,
      int[] soldUnits,
      long ceiling,
      long unknownCount,
      long violationCount,
      long remainingCount) {}

  private final int stock;
  private final BitSet soldUnits = new BitSet();
  private volatile long ceiling;
  private long unknownCount;
  private long violationCount;

  public StockLedger(int stock) {
    this.stock = stock;
    this.ceiling = stock;
  }

  /** Returns the highest value that the counter can have after the replies so far. */
  public long getCeiling() {
    return ceiling;
  }

  /** Records a decrement whose result was {@code unit}. */
  public synchronized void recordSale(long requestCeiling, long unit) {
    if (unit < 0 || unit >= requestCeiling || soldUnits.get((int) unit)) {
      violationCount++;
    } else {
      soldUnits.set((int) unit);
      ceiling = Math.min(ceiling, unit);
    }
  }

  public synchronized void recordConflict() {
    ceiling = 0;
  }

  public synchronized void recordUnknownOutcome() {
    unknownCount++;
  }

  /** Only a read that {@code isCertain} must reflect the earlier replies. */
  public synchronized void recordRead(long requestCeiling, long value, boolean isCertain) {
    violationCount += value < 0 || value > (isCertain ? requestCeiling : stock) ? 1 : 0;
  }

  public synchronized Part exportPart(String trafficName, long remainingCount) {
    return new Part(
        trafficName,
        stock,
        soldUnits.stream().toArray(),
        ceiling,
        unknownCount,
        violationCount,
        remainingCount);
  }

  /** Checks the parts of all load processes against each other, and against the counter. */
  public static Summary summarizeSale(List<Part> parts) {
    int stock = parts.getFirst().stock();
    long replyCount = parts.stream().mapToLong(part -> part.soldUnits().length).sum();
    long soldCount =
        parts.stream().flatMapToInt(part -> Arrays.stream(part.soldUnits())).distinct().count();
    long unknownCount = parts.stream().mapToLong(Part::unknownCount).sum();
    long ceiling = parts.stream().mapToLong(Part::ceiling).min().orElseThrow();
    var remaining = parts.stream().mapToLong(Part::remainingCount).summaryStatistics();
    long excessCount = remaining.getMax() - Math.min(ceiling, stock - soldCount);
    long missingCount = stock - soldCount - unknownCount - remaining.getMin();
    return new Summary(
        parts.getFirst().trafficName(),
        stock,
        soldCount,
        unknownCount,
        remaining.getMin(),
        parts.stream().mapToLong(Part::violationCount).sum()
            + (replyCount - soldCount)
            + Math.max(0, excessCount)
            + Math.max(0, missingCount));
  }
}
