package dev.currant.core.sequencer;

import dev.currant.core.spi.KeyDeadline;
import java.util.TreeSet;

/** Keys in order of deadline, within a fixed amount of memory. Owned by the replica thread. */
final class DeadlineQueue {
  private static final long MAX_BYTES = 16 << 20;
  private static final int OVERHEAD_BYTES_PER_KEY = 96;

  private final TreeSet<KeyDeadline> deadlines = new TreeSet<>();
  private long sizeBytes;

  /** A full queue drops its latest deadline, which the store's index still has. */
  void addDeadline(KeyDeadline deadline) {
    if (deadlines.add(deadline)) {
      sizeBytes += computeSize(deadline);
    }
    while (sizeBytes > MAX_BYTES) {
      sizeBytes -= computeSize(deadlines.removeLast());
    }
  }

  /** Returns {@link Long#MAX_VALUE} if the queue is empty. */
  long getFirstUnixNanos() {
    return deadlines.isEmpty() ? Long.MAX_VALUE : deadlines.first().getDeadlineUnixNanos();
  }

  KeyDeadline removeFirst() {
    KeyDeadline first = deadlines.removeFirst();
    sizeBytes -= computeSize(first);
    return first;
  }

  boolean isHalfFull() {
    return 2 * sizeBytes > MAX_BYTES;
  }

  private static int computeSize(KeyDeadline deadline) {
    return OVERHEAD_BYTES_PER_KEY + deadline.key().length;
  }
}
