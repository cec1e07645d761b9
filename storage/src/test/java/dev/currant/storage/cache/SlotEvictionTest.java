package dev.currant.storage.cache;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.Entry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SlotEvictionTest {
  /** Monitors are unfair, so a writer waits for all consecutive steps in its partition. */
  @Test
  void evictionAlternatesAmongThePartitions() {
    try (RowCache cache = new RowCache(32L << 20, /* hugePages= */ false, 0)) {
      Set<CachePartition> partitions = new HashSet<>();
      for (int index = 0; index < 20_000; index++) {
        byte[] key = ("key" + index).getBytes(UTF_8);
        cache.fillRow(new Entry(key, key, 1), cache.getChangeSequence());
        partitions.add(cache.getPartition(cache.hashKey(key, 0, key.length)));
      }
      List<CachePartition> lockedPartitionByRow = new ArrayList<>();
      @SuppressWarnings("serial")
      BitSet slots =
          new BitSet() {
            @Override
            public boolean get(int slot) {
              partitions.stream().filter(Thread::holdsLock).forEach(lockedPartitionByRow::add);
              return true;
            }
          };

      cache.beginImport(1);
      cache.endImport(slots);

      assertThat(cache.getRowCount()).isZero();
      assertThat(Set.copyOf(lockedPartitionByRow.subList(0, 2_048))).hasSize(2);
    }
  }
}
