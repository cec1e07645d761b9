package dev.currant.transfer;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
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
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An output file that appears under its name only when it is complete and on disk. Only its owner
 * can read it, unless it replaces a file of the same owner and group that others could. A pipe,
 * device or descriptor is written directly.
 */
final class AtomicOutputFile implements Closeable {
  private static final int BUFFER_BYTES = 1 << 18;

  private final Path target;
  private final OutputStream sink;
  private final OutputStream stream;

  /** Both are null if the target is written directly. */
  private @Nullable FileChannel partialChannel;

  private @Nullable FileChannel lockChannel;

  AtomicOutputFile(Path path) throws IOException {
    if (isStream(path)) {
      Integer descriptor = DescriptorOutputStream.findDescriptor(path);
      target = path;
      sink =
          descriptor == null
              ? Files.newOutputStream(path, APPEND)
              : new DescriptorOutputStream(descriptor);
    } else {
      target = Files.exists(path) ? path.toRealPath() : path.toAbsolutePath();
      lockChannel = acquireLock();
      try {
        partialChannel = createPartialFile();
      } catch (IOException exception) {
        releaseLock();
        throw exception;
      }
      sink = Channels.newOutputStream(partialChannel);
    }
    stream =
        partialChannel == null
            ? new MidLineOutputStream(sink)
            : new BufferedOutputStream(sink, BUFFER_BYTES);
  }

  /** Includes a descriptor that the shell redirected to a file, whose earlier content must stay. */
  static boolean isStream(Path path) throws IOException {
    return DescriptorOutputStream.findDescriptor(path) != null
        || (Files.exists(path) && !Files.isRegularFile(path));
  }

  OutputStream getStream() {
    return stream;
  }

  void commitFile() throws IOException {
    stream.flush();
    if (partialChannel != null) {
      if (Files.exists(target)) {
        copyPermissions();
      }
      partialChannel.force(true);
      Files.move(getPartialFile(), target, StandardCopyOption.ATOMIC_MOVE);
      try (FileChannel directory = FileChannel.open(target.getParent())) {
        directory.force(true);
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (sink;
        Closeable _ = this::releaseLock) {
      if (partialChannel != null) {
        Files.deleteIfExists(getPartialFile());
      }
    }
  }

  private Path getPartialFile() {
    return Path.of(target + ".partial");
  }

  private Path getLockFile() {
    return Path.of(target + ".partial.lock");
  }

  /** With another owner or group, the same mode would give access to other users. */
  private void copyPermissions() throws IOException {
    PosixFileAttributes replaced = Files.readAttributes(target, PosixFileAttributes.class);
    PosixFileAttributes created = Files.readAttributes(getPartialFile(), PosixFileAttributes.class);
    if (replaced.owner().equals(created.owner()) && replaced.group().equals(created.group())) {
      Files.setPosixFilePermissions(getPartialFile(), replaced.permissions());
    }
  }

  /** An existing file is never reused: others may own it, have it open, or have a link to it. */
  private FileChannel createPartialFile() throws IOException {
    if (Files.isRegularFile(getPartialFile(), LinkOption.NOFOLLOW_LINKS)) {
      Files.delete(getPartialFile());
    }
    return openPrivateFile(getPartialFile(), CREATE_NEW);
  }

  /** Without the lock, one of two writers would commit the other's incomplete output. */
  private FileChannel acquireLock() throws IOException {
    FileChannel channel = openPrivateFile(getLockFile(), CREATE);
    try {
      // If the name is gone, the lock excludes no later run.
      if (channel.tryLock() == null || !Files.exists(getLockFile())) {
        throw new OverlappingFileLockException();
      }
      return channel;
    } catch (OverlappingFileLockException exception) {
      channel.close();
      throw new IOException("another run is writing " + getPartialFile(), exception);
    } catch (IOException exception) {
      channel.close();
      throw exception;
    }
  }

  private void releaseLock() throws IOException {
    try (FileChannel channel = lockChannel) {
      if (channel != null) {
        Files.deleteIfExists(getLockFile());
      }
    }
  }

  private static FileChannel openPrivateFile(Path file, OpenOption creation) throws IOException {
    return FileChannel.open(
        file,
        Set.of(creation, WRITE, LinkOption.NOFOLLOW_LINKS),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }
}
