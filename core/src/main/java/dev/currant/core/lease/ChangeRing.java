package dev.currant.core.lease;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * The hashes of the keys that were installed most recently. The replica thread appends, and any
 * thread copies.
 */
final class ChangeRing {
  private final AtomicLongArray hashes;
  private final AtomicLong endPosition = new AtomicLong();

  /** {@code capacity} must be a power of two. */
  ChangeRing(int capacity) {
    this.hashes = new AtomicLongArray(capacity);
  }

  long getEndPosition() {
    return endPosition.get();
  }

  void appendHash(long hash) {
    long position = endPosition.getPlain();
    hashes.setRelease(getIndex(position), hash);
    endPosition.setRelease(position + 1);
  }

  /** Makes every earlier position fall off the ring. */
  void discardHashes() {
    endPosition.addAndGet(hashes.length());
  }

  /** Returns the hashes from {@code start} to {@code end}, or null if one was overwritten. */
  long @Nullable [] copyHashes(long start, long end) {
    if (end - start >= hashes.length()) {
      return null;
    }
    long[] copy = new long[(int) (end - start)];
    for (int index = 0; index < copy.length; index++) {
      copy[index] = hashes.get(getIndex(start + index));
    }
    return endPosition.get() - start < hashes.length() ? copy : null;
  }

  private int getIndex(long position) {
    return (int) position & (hashes.length() - 1);
  }
}
