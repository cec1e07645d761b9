package dev.currant.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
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

  /** Where a link to this run's checkpoint may be, in order of preference. */
  private List<Path> linkPaths = List.of();

  private boolean needsLink;

  /**
   * Creates a handle, and reads all of {@code input}. {@code interpretation} describes the options
   * that turn the file into rows.
   */
  public CheckpointFile(Path directory, String clusterId, Path input, String interpretation)
      throws IOException {
    String digest = computeDigest(input);
    String inputName = resolveInputName(input, digest);
    UUID name = UUID.nameUUIDFromBytes((clusterId + "\n" + inputName).getBytes(UTF_8));
    this.path = directory.resolve(name + ".json");
    this.discardedPath = directory.resolve(name + ".discarded");
    this.identityPrefix = "%s, SHA-256 %s, ".formatted(inputName, digest);
    this.inputIdentity = identityPrefix + interpretation;
    this.legacyIdentityPrefix =
        "%s, %d bytes, modified %s, "
            .formatted(inputName, Files.size(input), Files.getLastModifiedTime(input));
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
   * directory. That is {@code defaultDirectory}, or the one to which the run left a link there or,
   * if it could not write there, in {@code temporaryDirectory}.
   */
  public void checkOtherDirectories(Path defaultDirectory, Path temporaryDirectory)
      throws IOException {
    Path defaultPath = defaultDirectory.resolve(path.getFileName());
    Path linkPath = Path.of(defaultPath + ".link");
    Path fallbackLinkPath = temporaryDirectory.resolve("currant-" + linkPath.getFileName());
    linkPaths = List.of(linkPath, fallbackLinkPath);
    needsLink = !defaultPath.equals(path);
    List<Path> candidates = new ArrayList<>(List.of(defaultPath, linkPath));
    if (isOwnedByCurrentUser(fallbackLinkPath)) {
      candidates.add(fallbackLinkPath);
    }
    for (Path candidate : candidates) {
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

  /** All users can write the temporary directory, and a run deletes the target of a link. */
  private static boolean isOwnedByCurrentUser(Path link) {
    try {
      return Files.getOwner(link, LinkOption.NOFOLLOW_LINKS)
          .equals(Files.getOwner(Path.of("/proc/self")));
    } catch (IOException exception) {
      return false;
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
    linkPaths.forEach(CheckpointFile::tryDeleteFile);
    // Without a link to this run, only an earlier run's checkpoint can stop a rerun.
    if (!needsLink || tryCreateLink()) {
      otherPaths.forEach(CheckpointFile::tryDeleteFile);
    }
  }

  private boolean tryCreateLink() {
    for (Path linkPath : linkPaths) {
      try {
        Files.createDirectories(linkPath.toAbsolutePath().getParent());
        Files.createSymbolicLink(linkPath, path.toAbsolutePath());
        return true;
      } catch (IOException exception) {
        // The directory is full or read-only; try the next.
      }
    }
    return false;
  }

  private static void tryDeleteFile(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException exception) {
      // A run with --checkpoint-dir must work while the other directories are full or read-only.
    }
  }

  public void deleteCheckpoint() throws IOException {
    Files.deleteIfExists(discardedPath);
    Files.deleteIfExists(path);
    linkPaths.forEach(CheckpointFile::tryDeleteFile);
    otherPaths.forEach(CheckpointFile::tryDeleteFile);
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
            "the checkpoint %s is from an earlier release, and does not show which keys were written since. It confirms at least the first %s rows. Pass --restart, which starts at the first row, or load only the other rows from a new file; either overwrites later writes of the rows that it sends. restore accepts --restart only on an empty cluster, so create a new one for it"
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

  /** An unlinked file, such as a here-document, has no path, so {@code digest} names it. */
  private static String resolveInputName(Path input, String digest) throws IOException {
    try {
      return input.toRealPath().toString();
    } catch (NoSuchFileException exception) {
      return "unlinked file " + digest;
    }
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
            inputIdentity,
            segmentStartIndex,
            confirmedRowCount,
            reservedRowCount,
            versionBounds,
            /* hasReportedMissingRows= */ false);
    writeFile(path, mapper.writeValueAsBytes(checkpoint));
    Files.deleteIfExists(discardedPath);
  }

  /** Rewrites {@code checkpoint} with {@link Checkpoint#hasReportedMissingRows} set. */
  void recordMissingRows(Checkpoint checkpoint) throws IOException {
    Checkpoint updated =
        new Checkpoint(
            inputIdentity,
            checkpoint.segmentStartIndex(),
            checkpoint.confirmedRowCount(),
            checkpoint.reservedRowCount(),
            checkpoint.versionBounds(),
            /* hasReportedMissingRows= */ true);
    writeFile(path, mapper.writeValueAsBytes(updated));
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
