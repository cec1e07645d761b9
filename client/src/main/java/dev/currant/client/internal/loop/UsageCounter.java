package dev.currant.client.internal.loop;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Counts one I/O thread's outstanding requests and their payload bytes. Callers and the I/O thread
 * each write their own cache line, and callers read the I/O thread's only near a limit.
 */
final class UsageCounter {
  static final long MAX_PAYLOAD_BYTES = 128 << 20;

  /** A usage holds the request count above this many bits, and the payload bytes below. */
  private static final int REQUEST_COUNT_SHIFT = 40;

  private static final int PADDING_COUNT = 16;
  private static final int ADDED = PADDING_COUNT;

  /** An earlier value of {@link #RELEASED}. */
  private static final int KNOWN_RELEASED = ADDED + 1;

  private static final int RELEASED = 2 * PADDING_COUNT;

  /** The totals overflow, but their differences are exact. */
  private final AtomicLongArray totals = new AtomicLongArray(3 * PADDING_COUNT);

  private final int maxRequestCount;

  enum Verdict {
    ADMITTED,
    TOO_MANY_REQUESTS,
    TOO_MANY_BYTES
  }

  UsageCounter(int maxRequestCount) {
    this.maxRequestCount = maxRequestCount;
  }

  /** Counts a request, unless that exceeds a limit. Thread-safe. */
  Verdict addRequest(int payloadBytes) {
    while (true) {
      // Reading a released total before the added one keeps their difference non-negative.
      long released = totals.get(KNOWN_RELEASED);
      long added = totals.get(ADDED);
      long newAdded = added + computeUsage(payloadBytes);
      Verdict verdict = checkUsage(newAdded - released);
      if (verdict == Verdict.ADMITTED) {
        if (totals.compareAndSet(ADDED, added, newAdded)) {
          return verdict;
        }
      } else {
        long newReleased = totals.get(RELEASED);
        if (newReleased == released) {
          return verdict;
        }
        totals.compareAndSet(KNOWN_RELEASED, released, newReleased);
      }
    }
  }

  /** Only the I/O thread may call this method. */
  void releaseRequest(int payloadBytes) {
    totals.setRelease(RELEASED, totals.getPlain(RELEASED) + computeUsage(payloadBytes));
  }

  private Verdict checkUsage(long usage) {
    if (usage >>> REQUEST_COUNT_SHIFT > maxRequestCount) {
      return Verdict.TOO_MANY_REQUESTS;
    }
    return (usage & ((1L << REQUEST_COUNT_SHIFT) - 1)) > MAX_PAYLOAD_BYTES
        ? Verdict.TOO_MANY_BYTES
        : Verdict.ADMITTED;
  }

  private static long computeUsage(int payloadBytes) {
    return (1L << REQUEST_COUNT_SHIFT) + payloadBytes;
  }
}
