package dev.currant.transfer;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An output file that appears under its name only when it is complete and on disk. Only its owner
 * can read it, unless it replaces a file that others could. A pipe or device is written directly.
 */
final class AtomicOutputFile implements Closeable {
  private static final int BUFFER_BYTES = 1 << 18;
  private static final List<String> DESCRIPTOR_PATHS =
      List.of("/dev/stdout", "/dev/stderr", "/dev/fd", "/proc/self/fd");

  private final Path target;
  private final FileChannel channel;
  private final OutputStream stream;

  /** Null for a pipe or device, and after the commit, when the name may be another writer's. */
  private @Nullable Path partialFile;

  AtomicOutputFile(Path path) throws IOException {
    boolean isStream = isStream(path);
    target = !isStream && Files.exists(path) ? path.toRealPath() : path.toAbsolutePath();
    partialFile = isStream ? null : Path.of(target + ".partial");
    channel = partialFile == null ? FileChannel.open(target, APPEND) : openExclusively(partialFile);
    stream = new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES);
  }

  /** Includes a descriptor that the shell redirected to a file, whose earlier content must stay. */
  static boolean isStream(Path path) {
    return DESCRIPTOR_PATHS.stream().anyMatch(path::startsWith)
        || (Files.exists(path) && !Files.isRegularFile(path));
  }

  OutputStream getStream() {
    return stream;
  }

  void commitFile() throws IOException {
    stream.flush();
    if (partialFile != null) {
      if (Files.exists(target)) {
        Files.setPosixFilePermissions(partialFile, Files.getPosixFilePermissions(target));
      }
      channel.force(true);
      Files.move(partialFile, target, StandardCopyOption.ATOMIC_MOVE);
      partialFile = null;
      try (FileChannel directory = FileChannel.open(target.getParent())) {
        directory.force(true);
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      if (partialFile != null) {
        Files.deleteIfExists(partialFile);
      }
    }
  }

  /** Two writers of one file would each commit a mix of both outputs. */
  private static FileChannel openExclusively(Path file) throws IOException {
    FileChannel channel =
        FileChannel.open(
            file,
            Set.of(CREATE, WRITE, LinkOption.NOFOLLOW_LINKS),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      // If the name is gone, the opened file is now another run's finished output.
      if (channel.tryLock() == null || !Files.exists(file)) {
        throw new OverlappingFileLockException();
      }
      return channel.truncate(0);
    } catch (OverlappingFileLockException exception) {
      channel.close();
      throw new IOException("another run is writing " + file, exception);
    } catch (IOException exception) {
      channel.close();
      throw exception;
    }
  }
}
