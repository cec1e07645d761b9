package dev.currant.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectIoTest {
  /** {@code O_DIRECT} on x86-64 and on AArch64. Each is {@code O_DIRECTORY} on the other. */
  private static final int DIRECT_FLAGS = 0x4000 | 0x10000;

  @TempDir Path directory;

  /** Bug 518. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fileForIngestionFollowsTheSetting(boolean directIo) throws IOException {
    Path file = directory.resolve("rows.sorted");
    try (RowDatabase database =
            RowDatabase.openDatabase(directory.resolve("rows"), directIo, _ -> {});
        var _ = database.createFileWriter(file)) {
      assertThat((readOpenFlags(file) & DIRECT_FLAGS) != 0).isEqualTo(directIo);
    }
  }

  private static int readOpenFlags(Path file) throws IOException {
    for (File descriptor : new File("/proc/self/fd").listFiles()) {
      if (descriptor.getCanonicalFile().equals(file.toFile().getCanonicalFile())) {
        String flagsLine =
            Files.readAllLines(Path.of("/proc/self/fdinfo", descriptor.getName())).get(1);
        return Integer.parseInt(flagsLine.substring("flags:".length()).strip(), 8);
      }
    }
    throw new AssertionError(file + " is not open");
  }
}
