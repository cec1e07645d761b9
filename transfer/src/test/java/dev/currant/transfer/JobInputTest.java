package dev.currant.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobInputTest {
  @TempDir private Path directory;

  @Test
  void identifiesAFileByItsContent() throws IOException {
    Path file = Files.writeString(directory.resolve("rows.csv"), "first");
    JobInput original = describeFile(file);
    FileTime modifiedTime = Files.getLastModifiedTime(file);

    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    assertThat(describeFile(file)).isEqualTo(original);

    JobInput copy = describeFile(Files.copy(file, directory.resolve("copy.csv")));
    assertThat(copy.mayHaveContentOf(original)).isTrue();
    assertThat(copy.hasLocationOf(original)).isFalse();

    Files.setLastModifiedTime(Files.writeString(file, "other"), modifiedTime);
    assertThat(describeFile(file).mayHaveContentOf(original)).isFalse();
    assertThat(describeFile(file).hasLocationOf(original)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"'',.json", "'',.json.link", "currant-,.json.link"})
  void refusesTheCheckpointOfAnEarlierRelease(String prefix, String suffix) throws IOException {
    Path file = Files.writeString(directory.resolve("rows.csv"), "rows");
    UUID name = UUID.nameUUIDFromBytes(("cluster\n" + file.toRealPath()).getBytes(UTF_8));
    Path checkpoint = Files.writeString(directory.resolve(prefix + name + suffix), "{}");
    LegacyCheckpoints found =
        LegacyCheckpoints.findFiles(List.of(directory), "cluster", describeFile(file));

    assertThatThrownBy(found::requireNoFiles)
        .hasMessageContainingAll("earlier release", "--restart", "only on an empty cluster");

    found.deleteFiles();
    assertThat(checkpoint).doesNotExist();
  }

  private static JobInput describeFile(Path file) throws IOException {
    return JobInput.describeInput(file, new byte[1], "CSV");
  }
}
