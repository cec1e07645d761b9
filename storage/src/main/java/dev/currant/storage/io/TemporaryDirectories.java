package dev.currant.storage.io;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Directories that a process needs for a few seconds, and leaves behind if it is killed. */
public final class TemporaryDirectories {
  private static final Logger LOG = LoggerFactory.getLogger(TemporaryDirectories.class);

  /** A process id would not do: containers can share the parent directory. */
  static final Duration ABANDONED_AGE = Duration.ofMinutes(10);

  private TemporaryDirectories() {}

  /** Creates a private directory, and deletes this user's abandoned ones with the same prefix. */
  public static Path createDirectory(Path parent, String prefix) throws IOException {
    Path created = Files.createTempDirectory(parent, prefix);
    PosixFileAttributes createdAttributes = readAttributes(created);
    try (DirectoryStream<Path> siblings = Files.newDirectoryStream(parent, prefix + "[0-9]*")) {
      for (Path sibling : siblings) {
        deleteIfAbandoned(sibling, createdAttributes);
      }
    } catch (IOException error) {
      LOG.debug("Cannot list {}", parent, error);
    }
    return created;
  }

  private static void deleteIfAbandoned(Path directory, PosixFileAttributes createdAttributes) {
    try {
      PosixFileAttributes attributes = readAttributes(directory);
      Duration age =
          Duration.between(
              attributes.lastModifiedTime().toInstant(),
              createdAttributes.lastModifiedTime().toInstant());
      if (attributes.isDirectory()
          && attributes.owner().equals(createdAttributes.owner())
          && age.compareTo(ABANDONED_AGE) > 0) {
        DurableFiles.deleteDirectory(directory);
      }
    } catch (IOException | UncheckedIOException error) {
      LOG.debug("Cannot delete {}; another process may be deleting it", directory, error);
    }
  }

  private static PosixFileAttributes readAttributes(Path path) throws IOException {
    return Files.readAttributes(path, PosixFileAttributes.class, NOFOLLOW_LINKS);
  }
}
