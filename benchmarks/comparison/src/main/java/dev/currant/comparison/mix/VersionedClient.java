package dev.currant.comparison.mix;

import java.util.concurrent.CompletionStage;

/**
 * Like {@link StoreClient}, but a stage yields the version that was read or written. A later write
 * of a key from the same client has a higher version. Thread-safe.
 */
public interface VersionedClient extends AutoCloseable {
  CompletionStage<Long> readVersion(int keyIndex);

  CompletionStage<long[]> readVersions(int[] keyIndexes);

  CompletionStage<Long> writeVersion(int keyIndex);

  long getCacheHitCount();

  @Override
  void close();
}
