package dev.currant.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.Entry;
import dev.currant.storage.io.StorageThreads;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CacheWarmingTest {
  @TempDir Path directory;

  @Test
  void warmingTheSlotsOfAMoveKeepsTheNodeReady() throws IOException {
    StorageThreads threads = new StorageThreads(_ -> {});
    CompletableFuture<Void> hotKeysEnd = new CompletableFuture<>();
    try (RowDatabase database =
            RowDatabase.openDatabase(directory, /* directIo= */ false, _ -> {});
        CachedRowStore store =
            new CachedRowStore(
                database,
                1 << 20,
                /* hugePages= */ false,
                /* cacheCompression= */ true,
                threads,
                _ -> {})) {
      try {
        store.installRow(new Entry(new byte[1], new byte[1 << 20], 1), (_, _, _) -> 0);
        store.writeInstalledRows();

        store.startWarmingCache(BitSet.valueOf(new long[] {1}));
        store.startLoadingHotRows(_ -> hotKeysEnd.join());
        assertThat(store.isWarmingCache(Long.MAX_VALUE)).isTrue();
        assertThat(store.isWarmingAllSlots(Long.MAX_VALUE)).isFalse();

        store.startWarmingCache();
        assertThat(store.isWarmingAllSlots(Long.MAX_VALUE)).isTrue();
      } finally {
        hotKeysEnd.complete(null);
        threads.requestStop();
        database.beginClose();
        threads.awaitThreads();
      }
    }
  }
}
