package dev.currant.comparison.mix;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;

/**
 * A client that counts the reads which miss a write that was acknowledged before they began. The
 * last of its clients reads. Key k is written by client k modulo their count, which orders its
 * versions.
 */
public final class StaleReadCounter implements StoreClient {
  private final List<VersionedClient> clients;
  private final AtomicLongArray acknowledgedVersions;
  private final LongAdder staleReadCount = new LongAdder();

  public StaleReadCounter(List<VersionedClient> clients, int keyCount) {
    this.clients = clients;
    this.acknowledgedVersions = new AtomicLongArray(keyCount);
  }

  public long getStaleReadCount() {
    return staleReadCount.sum();
  }

  @Override
  public CompletionStage<?> readItem(int keyIndex) {
    long minimumVersion = acknowledgedVersions.get(keyIndex);
    return clients
        .getLast()
        .readVersion(keyIndex)
        .thenAccept(version -> checkVersion(version, minimumVersion));
  }

  @Override
  public void readItemBlocking(int keyIndex) {
    readItem(keyIndex).toCompletableFuture().join();
  }

  @Override
  public CompletionStage<?> readPage(int[] keyIndexes) {
    long[] minimumVersions = new long[keyIndexes.length];
    Arrays.setAll(minimumVersions, index -> acknowledgedVersions.get(keyIndexes[index]));
    return clients
        .getLast()
        .readVersions(keyIndexes)
        .thenAccept(
            versions -> {
              for (int index = 0; index < versions.length; index++) {
                checkVersion(versions[index], minimumVersions[index]);
              }
            });
  }

  @Override
  public CompletionStage<?> writeItem(int keyIndex) {
    return clients
        .get(keyIndex % clients.size())
        .writeVersion(keyIndex)
        .thenAccept(version -> acknowledgedVersions.accumulateAndGet(keyIndex, version, Math::max));
  }

  @Override
  public long getCacheHitCount() {
    return clients.getLast().getCacheHitCount();
  }

  @Override
  public void close() {
    clients.forEach(VersionedClient::close);
  }

  private void checkVersion(long version, long minimumVersion) {
    if (version < minimumVersion) {
      staleReadCount.increment();
    }
  }
}
