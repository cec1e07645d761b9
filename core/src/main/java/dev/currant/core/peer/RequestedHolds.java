package dev.currant.core.peer;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Payload;
import dev.currant.core.wire.HoldRecord;
import java.util.BitSet;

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

  public boolean containsAnyKey(Payload payload) {
    if (wholeShard || sequence == 0) {
      return wholeShard;
    }
    for (Entry entry : payload.getEntries()) {
      if (buckets.get(HoldRecord.findBucket(entry.getKey(), 0, entry.getKey().length))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the number of the set, or 0 if the peer has asked for nothing. */
  public long getSequence() {
    return sequence;
  }
}
