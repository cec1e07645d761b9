package dev.currant.core.replication;

import dev.currant.core.spi.Payload;
import dev.currant.protocol.LeaseGrant;
import dev.currant.protocol.Versions;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/**
 * The stamps that conditional writes have reserved for their keys at this voter.
 *
 * <p>Each of the N-W+1 voters of a check reserves the write's stamp before it reports its highest
 * version of the key. Its later votes for lower stamps of that key <em>conflict</em>: they commit
 * an entry, but count toward no acknowledgement. Any W voters include one of those. So the check
 * sees every lower write of the key that is ever acknowledged.
 *
 * <p>A reservation never ends, and delays no read, move or purge. One that a restart or the size
 * limit removes is replaced by a bound for all keys. Owned by the replica thread. See
 * journal/key-reservations.md.
 */
public final class KeyReservations {
  /** Takes about 3 MB, and lasts for 13 s of an import that resends 5,000 rows/s. */
  static final int MAX_KEY_COUNT = 65_536;

  /** Oldest first. Keys with one hash share a reservation. */
  private final Long2LongLinkedOpenHashMap stampsByKeyHash = new Long2LongLinkedOpenHashMap();

  private long stampOfAllKeys;
  private long highestStamp;

  /** A {@code stamp} of 0 reserves nothing. */
  public void reserveKey(byte[] key, long stamp) {
    if (stamp <= stampOfAllKeys) {
      return;
    }
    long keyHash = LeaseGrant.hashKey(key);
    stampsByKeyHash.putAndMoveToLast(keyHash, Math.max(stamp, stampsByKeyHash.get(keyHash)));
    highestStamp = Math.max(highestStamp, stamp);
    if (stampsByKeyHash.size() > MAX_KEY_COUNT) {
      reserveAllKeys(stampsByKeyHash.removeFirstLong());
    }
  }

  void reserveAllKeys(long stamp) {
    stampOfAllKeys = Math.max(stampOfAllKeys, stamp);
    highestStamp = Math.max(highestStamp, stamp);
  }

  /** Returns whether a key of {@code payload} is reserved for a higher stamp than the payload's. */
  boolean hasConflict(Payload payload) {
    long stamp = Versions.getStamp(payload.getVersion());
    if (stamp >= highestStamp || payload.isControl()) {
      return false;
    }
    for (int index = 0; index < payload.getEntryCount(); index++) {
      if (stamp < Math.max(stampOfAllKeys, stampsByKeyHash.get(payload.hashEntryKey(index)))) {
        return true;
      }
    }
    return false;
  }
}
