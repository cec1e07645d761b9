package dev.currant.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompletenessMarkerTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"1000, 7", "1060, 0"})
  void proofEndsWithAStepOfTheWallClock(long laterBootSeconds, long expectedClock)
      throws IOException {
    try (CompletenessMarker marker = openMarker(1000)) {
      marker.recordClock(7);
    }

    try (CompletenessMarker marker = openMarker(laterBootSeconds)) {
      assertThat(marker.getLastClock()).isEqualTo(expectedClock);
      assertThat(marker.getHighestClock()).isEqualTo(7);
    }
  }

  private CompletenessMarker openMarker(long bootSeconds) throws IOException {
    Path randomDirectory = Files.createDirectories(directory.resolve("sys/kernel/random"));
    Files.writeString(randomDirectory.resolve("boot_id"), new UUID(1, 2) + "\n");
    Files.writeString(directory.resolve("stat"), "ctxt 5\nbtime " + bootSeconds + "\n");
    return new CompletenessMarker(directory.resolve("markers"), "cluster", "node", directory);
  }
}
