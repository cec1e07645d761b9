package dev.currant.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class NativeMemoryTest {
  /** Below the 32 MiB up to which glibc raises its thresholds. */
  private static final int BLOCK_BYTES = 24 << 20;

  @Test
  void unmapsLargeBlockAfterEarlierOneWasFreed() throws IOException {
    assumeTrue(Linker.nativeLinker().defaultLookup().find("mallopt").isPresent(), "needs glibc");
    NativeMemory.limitRetainedMemory();

    allocateAndFreeBlock();

    assertThat(isAddressMapped(allocateAndFreeBlock())).isFalse();
  }

  private static long allocateAndFreeBlock() {
    try (Arena arena = Arena.ofConfined()) {
      return arena.allocate(BLOCK_BYTES).address();
    }
  }

  private static boolean isAddressMapped(long address) throws IOException {
    return Files.readAllLines(Path.of("/proc/self/maps")).stream()
        .map(line -> line.split("[- ]", 3))
        .anyMatch(
            range ->
                Long.parseUnsignedLong(range[0], 16) <= address
                    && address < Long.parseUnsignedLong(range[1], 16));
  }
}
