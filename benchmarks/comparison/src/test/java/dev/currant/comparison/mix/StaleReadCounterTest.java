package dev.currant.comparison.mix;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Test;

class StaleReadCounterTest {
  /** All reads yield {@code readReply}, and all writes {@code writeReply}. */
  private record ScriptedClient(
      CompletableFuture<Long> readReply, CompletableFuture<Long> writeReply)
      implements VersionedClient {
    @Override
    public CompletionStage<Long> readVersion(int keyIndex) {
      return readReply;
    }

    @Override
    public CompletionStage<long[]> readVersions(int[] keyIndexes) {
      return readReply.thenApply(version -> new long[] {version, version});
    }

    @Override
    public CompletionStage<Long> writeVersion(int keyIndex) {
      return writeReply;
    }

    @Override
    public long getCacheHitCount() {
      return 0;
    }

    @Override
    public void close() {}
  }

  @Test
  void oldVersionIsStaleOnlyIfTheReadBeganAfterTheAcknowledgement() {
    ScriptedClient client =
        new ScriptedClient(new CompletableFuture<>(), new CompletableFuture<>());
    StaleReadCounter counter = new StaleReadCounter(List.of(client), 2);
    Runnable sendReads =
        () -> {
          counter.readItem(1);
          counter.readPage(new int[] {0, 1});
        };
    counter.writeItem(1);
    sendReads.run();
    client.writeReply.complete(8L);
    sendReads.run();
    client.readReply.complete(7L);
    assertThat(counter.getStaleReadCount()).isEqualTo(2);
  }
}
