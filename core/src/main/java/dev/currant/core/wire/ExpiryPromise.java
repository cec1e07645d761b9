package dev.currant.core.wire;

/**
 * The part of a {@link Watermark} that lets keys expire without a write. From feature level 3.
 *
 * @param promisedClock every reservation of the sender that may extend a deadline up to this clock
 *     is announced before the watermark
 * @param boundClock the sender's {@code ExpiryBound}
 */
public record ExpiryPromise(long promisedClock, long boundClock) {
  public static final ExpiryPromise NONE = new ExpiryPromise(0, 0);
}
