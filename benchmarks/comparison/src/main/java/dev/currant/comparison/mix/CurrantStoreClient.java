package dev.currant.comparison.mix;

import dev.currant.client.CurrantClient;
import dev.currant.client.ReadResult;
import dev.currant.client.WriteResult;
import dev.currant.comparison.workload.Dataset;
import java.util.Arrays;
import java.util.concurrent.CompletionStage;

/** Currant's Java client. */
public record CurrantStoreClient(CurrantClient client, Dataset dataset)
    implements StoreClient, VersionedClient {
  @Override
  public CompletionStage<?> readItem(int keyIndex) {
    return client
        .getAsync(Dataset.createKey(keyIndex))
        .thenAccept(result -> dataset.checkValue(keyIndex, result.getValue()));
  }

  @Override
  public void readItemBlocking(int keyIndex) {
    dataset.checkValue(keyIndex, client.get(Dataset.createKey(keyIndex)).getValue());
  }

  @Override
  public CompletionStage<?> readPage(int[] keyIndexes) {
    return client
        .getBatchAsync(Dataset.createKeys(keyIndexes))
        .thenAccept(
            page -> {
              for (int index = 0; index < keyIndexes.length; index++) {
                dataset.checkValue(keyIndexes[index], page.getResult(index).getValue());
              }
            });
  }

  @Override
  public CompletionStage<WriteResult> writeItem(int keyIndex) {
    return client.setAsync(Dataset.createKey(keyIndex), dataset.createValue(keyIndex));
  }

  @Override
  public CompletionStage<Long> readVersion(int keyIndex) {
    return client
        .getAsync(Dataset.createKey(keyIndex))
        .thenApply(result -> getCheckedVersion(keyIndex, result));
  }

  @Override
  public CompletionStage<long[]> readVersions(int[] keyIndexes) {
    return client
        .getBatchAsync(Dataset.createKeys(keyIndexes))
        .thenApply(
            page -> {
              long[] versions = new long[keyIndexes.length];
              Arrays.setAll(
                  versions, index -> getCheckedVersion(keyIndexes[index], page.getResult(index)));
              return versions;
            });
  }

  @Override
  public CompletionStage<Long> writeVersion(int keyIndex) {
    return writeItem(keyIndex).thenApply(WriteResult::version);
  }

  @Override
  public long getCacheHitCount() {
    return client.getStatistics().nearCacheHitCount();
  }

  @Override
  public long getFailoverCount() {
    return client.getStatistics().failoverCount();
  }

  @Override
  public void close() {
    client.close();
  }

  private long getCheckedVersion(int keyIndex, ReadResult result) {
    dataset.checkValue(keyIndex, result.getValue());
    return result.getVersion();
  }
}
