package dev.currant.bench.measure;

import java.util.BitSet;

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

  /** {@code remainingCount} is the counter's value after all requests have ended. */
  public synchronized Summary summarizeSale(String trafficName, long remainingCount) {
    long soldCount = soldUnits.cardinality();
    long excessCount = remainingCount - Math.min(ceiling, stock - soldCount);
    long missingCount = stock - soldCount - unknownCount - remainingCount;
    return new Summary(
        trafficName,
        stock,
        soldCount,
        unknownCount,
        remainingCount,
        violationCount + Math.max(0, excessCount) + Math.max(0, missingCount));
  }
}
