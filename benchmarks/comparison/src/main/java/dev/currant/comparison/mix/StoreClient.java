package dev.currant.comparison.mix;

import java.util.concurrent.CompletionStage;

/**
 * One application process's client of a store. Thread-safe. A read's stage fails with {@link
 * dev.currant.comparison.workload.WrongValueException} unless every value is right.
 */
public interface StoreClient extends AutoCloseable {
  /** Creates clients that are located in one of the regions 0, 1 and 2. */
  interface Factory {
    StoreClient connectClient(int regionIndex);
  }

  CompletionStage<?> readItem(int keyIndex);

  /** Uses the library's own blocking call. */
  void readItemBlocking(int keyIndex);

  CompletionStage<?> readPage(int[] keyIndexes);

  CompletionStage<?> writeItem(int keyIndex);

  /** Returns how many requests the library has sent to another region. */
  default long getFailoverCount() {
    return 0;
  }

  default long getCacheHitCount() {
    return 0;
  }

  @Override
  void close();
}
