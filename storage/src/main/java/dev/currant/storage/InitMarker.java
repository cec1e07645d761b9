package dev.currant.storage;

import dev.currant.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file that says that {@code cluster init} has found every node of the cluster empty. It exists
 * until the data directory has its shard's data, so a repeated command can tell a shard that is yet
 * to be created from an erased one.
 */
public record InitMarker(Path dataDirectory) {
  static final String FILE_NAME = "init-prepared";

  public boolean isPresent() {
    return Files.exists(dataDirectory.resolve(FILE_NAME));
  }

  public void writeMarker() throws IOException {
    DurableFiles.createDirectory(dataDirectory);
    DurableFiles.writeFileAtomically(dataDirectory.resolve(FILE_NAME), new byte[0]);
  }

  void deleteMarker() throws IOException {
    if (Files.deleteIfExists(dataDirectory.resolve(FILE_NAME))) {
      DurableFiles.syncPath(dataDirectory);
    }
  }
}
