package dev.currant.comparison.mix;

import dev.currant.client.CurrantClient;
import dev.currant.comparison.workload.Dataset;
import java.util.concurrent.CompletionStage;

/** Currant's Java client with its default options. */
public record CurrantStoreClient(CurrantClient client, Dataset dataset) implements StoreClient {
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
  public CompletionStage<?> writeItem(int keyIndex) {
    return client.setAsync(Dataset.createKey(keyIndex), dataset.createValue(keyIndex));
  }

  @Override
  public long getFailoverCount() {
    return client.getStatistics().failoverCount();
  }

  @Override
  public void close() {
    client.close();
  }
}
