package dev.currant.storage.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TemporaryDirectoriesTest {
  @TempDir private Path parent;

  @Test
  void deletesOnlyOldDirectoriesWithThePrefix() throws IOException {
    Path inUse = TemporaryDirectories.createDirectory(parent, "library");
    Path abandoned = TemporaryDirectories.createDirectory(parent, "library");
    Files.writeString(abandoned.resolve("file"), "content");
    Path unrelated = Files.createDirectory(parent.resolve("library-notes"));
    Instant oldTime = Instant.now().minus(TemporaryDirectories.ABANDONED_AGE.multipliedBy(2));
    Files.setLastModifiedTime(abandoned, FileTime.from(oldTime));
    Files.setLastModifiedTime(unrelated, FileTime.from(oldTime));

    Path created = TemporaryDirectories.createDirectory(parent, "library");

    assertThat(DurableFiles.listFiles(parent, ""))
        .containsExactlyInAnyOrder(inUse, unrelated, created);
  }
}
