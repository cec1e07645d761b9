package dev.currant.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class RocksSettingsTest {
  private static final int POLICY_FIELD_INDEX = 40;
  private static final String SCHED_IDLE = "5";

  /** The effect on the log's flush time depends on the disk; bug 72's journal entry measures it. */
  @Test
  void tableFilesHaveLimitedWritebackInFlight() throws IOException {
    RocksLibrary.loadLibrary();
    try (RocksSettings settings = new RocksSettings(/* directIo= */ false)) {
      assertThat(settings.getOptions().strictBytesPerSync()).isTrue();
      assertThat(settings.getOptions().bytesPerSync()).isBetween(1L, 1L << 20);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void compactionThreadsRunOnlyOnIdleCores() throws IOException {
    RocksLibrary.loadLibrary();
    new RocksSettings(/* directIo= */ false).close();

    List<String> policies = new ArrayList<>();
    try (var threadDirectories = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path directory : threadDirectories) {
        try {
          String status = Files.readString(directory.resolve("stat"));
          if (status.contains("(rocksdb:low)")) {
            policies.add(status.split(" ", -1)[POLICY_FIELD_INDEX]);
          }
        } catch (IOException _) {
          // A thread of another test has ended.
        }
      }
    }

    assertThat(policies).containsOnly(SCHED_IDLE);
  }
}
