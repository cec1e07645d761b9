package dev.currant.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The durable {@link Checkpoint} of one input file and one cluster. Not thread-safe. */
public final class CheckpointFile {
  /** The remedy for a checkpoint directory that cannot be written. */
  static final String DIRECTORY_REMEDY =
      "free space there or make it writable. If you pass another --checkpoint-dir instead, first move this one's files into it: without its checkpoint, a run cannot resume";

  private final JsonMapper mapper = new JsonMapper();
  private final Path path;

  /** The checkpoint of a run that this one replaces, until that run's attempts have expired. */
  private final Path discardedPath;

  private final String inputIdentity;

  /** The part of {@link #inputIdentity} that does not depend on options. */
  private final String identityPrefix;

  /** The same for the releases that recorded a single version bound. */
  private final String legacyIdentityPrefix;

  private boolean ignored;

  /** The checkpoints of earlier runs with another directory. */
  private final List<Path> otherPaths = new ArrayList<>();

  private @Nullable Path linkPath;

  /**
   * Creates a handle, and reads all of {@code input}. {@code interpretation} describes the options
   * that turn the file into rows.
   */
  public CheckpointFile(Path directory, String clusterId, Path input, String interpretation)
      throws IOException {
    UUID name = UUID.nameUUIDFromBytes((clusterId + "\n" + input.toRealPath()).getBytes(UTF_8));
    this.path = directory.resolve(name + ".json");
    this.discardedPath = directory.resolve(name + ".discarded");
    this.identityPrefix = "%s, SHA-256 %s, ".formatted(input.toRealPath(), computeDigest(input));
    this.inputIdentity = identityPrefix + interpretation;
    this.legacyIdentityPrefix =
        "%s, %d bytes, modified %s, "
            .formatted(input.toRealPath(), Files.size(input), Files.getLastModifiedTime(input));
  }

  /** Returns whether an interrupted run may have written rows of this very input. */
  public boolean isResumable() {
    return isResumable(path);
  }

  private boolean isResumable(Path file) {
    Checkpoint checkpoint = readCheckpoint(file);
    return checkpoint != null && checkpoint.reservedRowCount() > 0;
  }

  /** Returns whether the checkpoint is that of other content or options. */
  public boolean isOutdated() {
    return Files.exists(path) && readCheckpoint() == null;
  }

  /** Returns whether writes of an earlier run may still arrive, even if this one starts anew. */
  public boolean hasUnconfirmedRows() {
    return Stream.concat(Stream.of(path, discardedPath), otherPaths.stream())
        .anyMatch(this::hasUnconfirmedRows);
  }

  private boolean hasUnconfirmedRows(Path file) {
    try {
      JsonNode fields = readFields(file);
      return !fields.path("confirmedRowCount").equals(fields.path("reservedRowCount"));
    } catch (JacksonException exception) {
      return true;
    }
  }

  /** Makes the run start at the first row. */
  public void ignoreCheckpoint() {
    ignored = true;
  }

  /**
   * Refuses to start at the first row while an interrupted run has its checkpoint in another
   * directory. That is {@code defaultDirectory}, or the one to which the run left a link there.
   */
  public void checkOtherDirectories(Path defaultDirectory) throws IOException {
    Path defaultPath = defaultDirectory.resolve(path.getFileName());
    linkPath = Path.of(defaultPath + ".link");
    for (Path candidate : List.of(defaultPath, linkPath)) {
      if (Files.exists(candidate) && !(Files.exists(path) && Files.isSameFile(candidate, path))) {
        otherPaths.add(candidate.toRealPath());
      }
    }
    for (Path otherPath : otherPaths) {
      if (!isResumable() && isResumable(otherPath)) {
        throw new IllegalStateException(
            "an interrupted run of this file has the checkpoint %s. To resume it, pass that directory as --checkpoint-dir, or move the checkpoint into %s. --restart starts at the first row and overwrites later writes"
                .formatted(otherPath, path.toAbsolutePath().getParent()));
      }
    }
  }

  /** Call it before the run's first wait, so that a rerun finds this run and no earlier one. */
  void beginRun() throws IOException {
    if (ignored && Files.exists(path)) {
      Files.move(path, discardedPath, StandardCopyOption.ATOMIC_MOVE);
    }
    for (Path otherPath : otherPaths) {
      if (hasUnconfirmedRows(otherPath)) {
        writeFile(discardedPath, Files.readAllBytes(otherPath));
      }
    }
    updateOtherDirectories(/* leavesLink= */ true);
  }

  /** Removes the checkpoints of earlier runs, and the link in the default directory. */
  private void updateOtherDirectories(boolean leavesLink) {
    try {
      if (linkPath != null) {
        Files.deleteIfExists(linkPath);
        if (leavesLink && !linkPath.resolveSibling(path.getFileName()).equals(path)) {
          Files.createDirectories(linkPath.toAbsolutePath().getParent());
          Files.createSymbolicLink(linkPath, path.toAbsolutePath());
        }
      }
      for (Path otherPath : otherPaths) {
        Files.deleteIfExists(otherPath);
      }
    } catch (IOException exception) {
      // A run with --checkpoint-dir must work while the other directories are full or read-only.
    }
  }

  public void deleteCheckpoint() throws IOException {
    Files.deleteIfExists(discardedPath);
    Files.deleteIfExists(path);
    updateOtherDirectories(/* leavesLink= */ false);
  }

  @Nullable Checkpoint readCheckpoint() {
    return readCheckpoint(path);
  }

  private @Nullable Checkpoint readCheckpoint(Path file) {
    if (ignored || !Files.exists(file)) {
      return null;
    }
    try {
      JsonNode fields = readFields(file);
      String identity = fields.required("inputIdentity").asString();
      if (identity.startsWith(legacyIdentityPrefix)) {
        throw new IllegalStateException(
            "the checkpoint %s is from an earlier release, and does not show which keys were written since. It confirms at least the first %s rows. Pass --restart, which starts at the first row, or load only the other rows from a new file; either overwrites later writes of the rows that it sends"
                .formatted(file, fields.path("confirmedRowCount")));
      }
      if (identity.equals(inputIdentity)) {
        return mapper.treeToValue(fields, Checkpoint.class);
      }
      if (identity.startsWith(identityPrefix) && hasUnconfirmedRows(file)) {
        throw new IllegalStateException(
            "an interrupted run of this file had other options (%s). Repeat those to resume it, or pass --restart, which starts at the first row and overwrites later writes"
                .formatted(identity.substring(identityPrefix.length())));
      }
      return null;
    } catch (JacksonException exception) {
      throw new IllegalStateException(
          "cannot read the checkpoint " + file + "; --restart starts at the first row", exception);
    }
  }

  private JsonNode readFields(Path file) {
    return Files.exists(file) ? mapper.readTree(file) : mapper.missingNode();
  }

  /** Leaves standard input open and at its offset, which the row reader shares. */
  private static String computeDigest(Path input) throws IOException {
    if (ProgressDisplay.isStandardInput(input)) {
      return computeDigest(new FileInputStream(FileDescriptor.in).getChannel());
    }
    try (FileChannel channel = FileChannel.open(input)) {
      return computeDigest(channel);
    }
  }

  private static String computeDigest(FileChannel channel) throws IOException {
    long offset = channel.position();
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      new DigestInputStream(Channels.newInputStream(channel.position(0)), digest)
          .transferTo(OutputStream.nullOutputStream());
      channel.position(offset);
      return HexFormat.of().formatHex(digest.digest());
    } catch (NoSuchAlgorithmException exception) {
      throw new AssertionError("every Java platform has SHA-256", exception);
    }
  }

  void writeCheckpoint(
      long segmentStartIndex,
      long confirmedRowCount,
      long reservedRowCount,
      NavigableMap<Integer, Long> versionBounds)
      throws IOException {
    Checkpoint checkpoint =
        new Checkpoint(
            inputIdentity, segmentStartIndex, confirmedRowCount, reservedRowCount, versionBounds);
    writeFile(path, mapper.writeValueAsBytes(checkpoint));
    Files.deleteIfExists(discardedPath);
  }

  private void writeFile(Path target, byte[] content) throws IOException {
    try {
      Files.createDirectories(path.toAbsolutePath().getParent());
      try (AtomicOutputFile file = new AtomicOutputFile(target)) {
        file.getStream().write(content);
        file.commitFile();
      }
    } catch (IOException exception) {
      throw new IOException(
          "cannot write the checkpoint %s (%s); %s".formatted(path, exception, DIRECTORY_REMEDY),
          exception);
    }
  }
}
