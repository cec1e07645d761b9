package dev.currant.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** Recursive copy and deletion of directories. Neither follows symbolic links to directories. */
public final class FileTrees {
  private FileTrees() {}

  /** Deletes {@code directory} and its content, if it exists. */
  public static void deleteTree(Path directory) throws IOException {
    if (Files.exists(directory)) {
      for (Path path : listTree(directory).reversed()) {
        Files.delete(path);
      }
    }
  }

  /** Copies {@code source} to {@code target}, which must not exist. */
  static void copyTree(Path source, Path target) throws IOException {
    if (!Files.isDirectory(source)) {
      throw new NoSuchFileException(source.toString());
    }
    Files.createDirectories(target.toAbsolutePath().resolveSibling(""));
    for (Path path : listTree(source)) {
      Files.copy(path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
    }
  }

  private static List<Path> listTree(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.toList();
    }
  }
}
