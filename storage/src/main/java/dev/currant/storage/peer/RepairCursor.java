package dev.currant.storage.peer;

import dev.currant.storage.rows.RowCodec;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Where anti-entropy continues. A node compares each range with all voters, so a range that a peer
 * has just compared needs no second scan, and the voters share one pass. Thread-safe.
 */
final class RepairCursor {
  private static final int MAX_MISMATCH_COUNT = 8;

  private long position;
  private final SequencedSet<Long> mismatchPositions = new LinkedHashSet<>();
  private long passCount;
  private long comparedRowCount;

  synchronized long getPosition() {
    return position;
  }

  /** Records a comparison that this node or a peer started. */
  synchronized void recordComparison(DigestRange range, long rowCount) {
    comparedRowCount += rowCount;
    if (range.startPosition() <= position && position < range.endPosition()) {
      position = range.endPosition() % RowCodec.END_POSITION;
      passCount += position == 0 ? 1 : 0;
    }
  }

  /** Queues a range that differed, in a comparison of this node or a peer, to be repeated. */
  synchronized void recordMismatch(DigestRange range) {
    if (mismatchPositions.size() < MAX_MISMATCH_COUNT) {
      mismatchPositions.add(range.startPosition());
    }
  }

  synchronized List<Long> takeMismatchPositions() {
    List<Long> taken = List.copyOf(mismatchPositions);
    mismatchPositions.clear();
    return taken;
  }

  synchronized void describeStatus(Map<String, String> status) {
    status.put("repair_passes", Long.toString(passCount));
    status.put("repair_compared_rows", Long.toString(comparedRowCount));
  }
}
