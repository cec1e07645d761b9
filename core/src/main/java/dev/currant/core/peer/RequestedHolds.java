package dev.currant.core.peer;

import dev.currant.core.spi.Entry;
import dev.currant.core.wire.HoldRecord;
import java.util.BitSet;
import java.util.List;

/** The keys that a peer has asked this replica to hold, through one stream. */
public final class RequestedHolds {
  private final BitSet buckets = new BitSet();
  private boolean wholeShard;
  private long sequence;

  public void applyRecord(HoldRecord record) {
    record.changes().forEach(change -> buckets.set(change < 0 ? ~change : change, change >= 0));
    wholeShard = record.wholeShard();
    sequence = Math.max(sequence, record.sequence());
  }

  public boolean containsAnyKey(List<Entry> entries) {
    for (Entry entry : entries) {
      if (containsKey(entry.getKey())) {
        return true;
      }
    }
    return false;
  }

  private boolean containsKey(byte[] key) {
    return wholeShard || (sequence != 0 && buckets.get(HoldRecord.findBucket(key, 0, key.length)));
  }

  /** Returns the number of the set, or 0 if the peer has asked for nothing. */
  public long getSequence() {
    return sequence;
  }
}
