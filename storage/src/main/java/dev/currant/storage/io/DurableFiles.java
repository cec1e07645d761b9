package dev.currant.storage.io;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** File operations whose results survive a power loss. */
public final class DurableFiles {
  public static final String TEMPORARY_SUFFIX = ".tmp";

  private DurableFiles() {}

  public static void writeFully(FileChannel channel, ByteBuffer source, long offset)
      throws IOException {
    for (long position = offset; source.hasRemaining(); ) {
      position += channel.write(source, position);
    }
  }

  public static void writeFileAtomically(Path path, byte[] content) throws IOException {
    Path temporaryPath = path.resolveSibling(path.getFileName() + TEMPORARY_SUFFIX);
    try (FileChannel channel = FileChannel.open(temporaryPath, CREATE, WRITE, TRUNCATE_EXISTING)) {
      writeFully(channel, ByteBuffer.wrap(content), 0);
      channel.force(false);
    }
    renameFile(temporaryPath, path);
  }

  public static void renameFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncParentDirectory(target);
  }

  /** Creates {@code directory} with mode 0700, and its missing parents with the default mode. */
  public static void createDirectory(Path directory) throws IOException {
    createWithParents(
        directory.toAbsolutePath(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  private static void createWithParents(Path directory, FileAttribute<?>... attributes)
      throws IOException {
    if (!Files.isDirectory(directory)) {
      createWithParents(Objects.requireNonNull(directory.getParent()));
      // Unlike createDirectory, this tolerates another node that creates the same parent.
      Files.createDirectories(directory, attributes);
      syncParentDirectory(directory);
    }
  }

  /** Flushes a file or a directory. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  public static void syncParentDirectory(Path path) throws IOException {
    syncPath(Objects.requireNonNull(path.toAbsolutePath().getParent()));
  }

  /** Returns the sorted files of {@code directory} whose names end with {@code suffix}. */
  public static List<Path> listFiles(Path directory, String suffix) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.filter(path -> path.toString().endsWith(suffix)).sorted().toList();
    }
  }

  /** Does nothing if {@code directory} does not exist. */
  public static void deleteDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}
