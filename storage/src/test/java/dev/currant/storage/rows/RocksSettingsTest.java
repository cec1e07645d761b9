package dev.currant.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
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

  @Test
  @EnabledOnOs(OS.LINUX)
  void compactionThreadsHaveTheIdlePolicy() throws IOException {
    RocksLibrary.loadLibrary();
    new RocksSettings().close();

    assertThat(readThreadStatistics())
        .filteredOn(line -> line.contains("(rocksdb:low)"))
        .extracting(line -> line.split(" ", -1)[POLICY_FIELD_INDEX])
        .containsOnly(SCHED_IDLE);
  }

  private static List<String> readThreadStatistics() throws IOException {
    List<String> lines = new ArrayList<>();
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path task : tasks) {
        try {
          lines.add(Files.readString(task.resolve("stat")));
        } catch (IOException _) {
          // The thread has exited.
        }
      }
    }
    return lines;
  }
}
