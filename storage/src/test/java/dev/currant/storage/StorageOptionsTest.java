package dev.currant.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StorageOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "1024, 512, 64",
    "4096, 1024, 1638",
    "8192, 2048, 4096",
    "16384, 4096, 10137",
    "65536, 4096, 54374",
    "524288, 4096, 131072"
  })
  void defaultCacheGrowsWithTheMemory(long memoryMb, long heapMb, long expectedMb) {
    assertThat(StorageOptions.computeDefaultCacheBytes(memoryMb << 20, heapMb << 20) >> 20)
        .isEqualTo(expectedMb);
  }
}
