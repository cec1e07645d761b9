package dev.currant.comparison.mix;

import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ThreadLocalRandom;

/** Many application processes behind a load balancer: each request goes to a random client. */
public record ClientFleet(List<StoreClient> clients) implements StoreClient {
  @Override
  public CompletionStage<?> readItem(int keyIndex) {
    return drawClient().readItem(keyIndex);
  }

  @Override
  public void readItemBlocking(int keyIndex) {
    drawClient().readItemBlocking(keyIndex);
  }

  @Override
  public CompletionStage<?> readPage(int[] keyIndexes) {
    return drawClient().readPage(keyIndexes);
  }

  @Override
  public CompletionStage<?> writeItem(int keyIndex) {
    return drawClient().writeItem(keyIndex);
  }

  @Override
  public long getCacheHitCount() {
    return clients.stream().mapToLong(StoreClient::getCacheHitCount).sum();
  }

  @Override
  public void close() {
    clients.parallelStream().forEach(StoreClient::close);
  }

  private StoreClient drawClient() {
    return clients.get(ThreadLocalRandom.current().nextInt(clients.size()));
  }
}
