package dev.currant.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The checkpoint files, and links to them, that release e6180f52 or an earlier one left for an
 * input. They name no generation, so their runs cannot be resumed.
 */
public record LegacyCheckpoints(List<Path> files) {
  public static LegacyCheckpoints findFiles(
      List<Path> directories, String clusterId, JobInput input) {
    JobInput.InputFile file = input.file();
    if (file == null) {
      return new LegacyCheckpoints(List.of());
    }
    String name =
        UUID.nameUUIDFromBytes((clusterId + "\n" + file.path()).getBytes(UTF_8)) + ".json";
    return new LegacyCheckpoints(
        Stream.of(name, name + ".link", "currant-" + name + ".link")
            .flatMap(fileName -> directories.stream().map(directory -> directory.resolve(fileName)))
            .filter(Files::exists)
            .toList());
  }

  /** Keeps a run from starting at the first row above an interrupted one. */
  public void requireNoFiles() {
    if (!files.isEmpty()) {
      throw new IllegalStateException(
          "the checkpoint %s belongs to an interrupted run of an earlier release, which this release cannot resume. Load only the rows after its confirmedRowCount from a new file, or pass %s"
              .formatted(files.getFirst(), ImportJob.RESTART_REMEDY));
    }
  }

  public void deleteFiles() throws IOException {
    for (Path file : files) {
      Files.deleteIfExists(file);
    }
  }
}
