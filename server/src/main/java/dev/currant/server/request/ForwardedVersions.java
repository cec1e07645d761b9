package dev.currant.server.request;

import dev.currant.protocol.KeyHash;
import dev.currant.protocol.routing.VersionTable;

/**
 * The highest version of each key that other nodes have recently returned to one I/O thread's
 * connections. Owned by that thread.
 */
public final class ForwardedVersions {
  /**
   * A version is kept for at least this long. An aged token is at least a quarter as old, and its
   * read waits for each write that it covers, so that quarter must outlast a write beside stalls.
   */
  public static final long RETENTION_NANOS = 1_000_000_000;

  private final long hashSeed;
  private VersionTable newerVersions = new VersionTable(0);
  private VersionTable olderVersions = new VersionTable(0);
  private long generationStartNanos;

  ForwardedVersions(long nowNanos) {
    // Clients do not know this seed, so they cannot choose keys that collide.
    hashSeed = nowNanos | 1;
    generationStartNanos = nowNanos;
  }

  long getVersion(byte[] key) {
    long hash = hashKey(key);
    return Math.max(newerVersions.getVersion(hash), olderVersions.getVersion(hash));
  }

  void recordVersion(byte[] key, long version, long nowNanos) {
    if (nowNanos - generationStartNanos >= RETENTION_NANOS) {
      generationStartNanos = nowNanos;
      olderVersions = newerVersions;
      newerVersions = new VersionTable(olderVersions.getKeyCount());
    }
    newerVersions.raiseVersion(hashKey(key), version);
  }

  private long hashKey(byte[] key) {
    return KeyHash.hashBytes(hashSeed, key, 0, key.length);
  }
}
