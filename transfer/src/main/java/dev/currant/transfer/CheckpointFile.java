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
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.NavigableMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The durable {@link Checkpoint} of one input file and one cluster. Not thread-safe. */
public final class CheckpointFile {
  /** The remedy for a checkpoint directory that cannot be written. */
  static final String DIRECTORY_REMEDY =
      "free space there or make it writable. If you pass another --checkpoint-dir instead, first move this one's files into it: without its checkpoint, a run starts at the first row and overwrites later writes";

  private final JsonMapper mapper = new JsonMapper();
  private final Path path;
  private final String inputIdentity;

  /** The part of {@link #inputIdentity} that does not depend on options. */
  private final String identityPrefix;

  /** The same for the releases that recorded a single version bound. */
  private final String legacyIdentityPrefix;

  private boolean ignored;

  /**
   * Creates a handle, and reads all of {@code input}. {@code interpretation} describes the options
   * that turn the file into rows.
   */
  public CheckpointFile(Path directory, String clusterId, Path input, String interpretation)
      throws IOException {
    UUID name = UUID.nameUUIDFromBytes((clusterId + "\n" + input.toRealPath()).getBytes(UTF_8));
    this.path = directory.resolve(name + ".json");
    this.identityPrefix = "%s, SHA-256 %s, ".formatted(input.toRealPath(), computeDigest(input));
    this.inputIdentity = identityPrefix + interpretation;
    this.legacyIdentityPrefix =
        "%s, %d bytes, modified %s, "
            .formatted(input.toRealPath(), Files.size(input), Files.getLastModifiedTime(input));
  }

  /** Returns whether an interrupted run may have written rows of this very input. */
  public boolean isResumable() {
    Checkpoint checkpoint = readCheckpoint();
    return checkpoint != null && checkpoint.reservedRowCount() > 0;
  }

  /** Returns whether the checkpoint is that of other content or options. */
  public boolean isOutdated() {
    return Files.exists(path) && readCheckpoint() == null;
  }

  /** Returns whether writes of an earlier run may still arrive, even if this one starts anew. */
  public boolean hasUnconfirmedRows() {
    try {
      JsonNode fields = readFields();
      return !fields.path("confirmedRowCount").equals(fields.path("reservedRowCount"));
    } catch (JacksonException exception) {
      return true;
    }
  }

  /** Makes the run start at the first row. */
  public void ignoreCheckpoint() {
    ignored = true;
  }

  public void deleteCheckpoint() throws IOException {
    Files.deleteIfExists(path);
  }

  @Nullable Checkpoint readCheckpoint() {
    if (ignored || !Files.exists(path)) {
      return null;
    }
    try {
      JsonNode fields = readFields();
      String identity = fields.required("inputIdentity").asString();
      if (identity.startsWith(legacyIdentityPrefix)) {
        throw new IllegalStateException(
            "the checkpoint %s is from an earlier release, and does not show which keys were written since. It confirms at least the first %s rows. Pass --restart, which starts at the first row, or load only the other rows from a new file; either overwrites later writes of the rows that it sends"
                .formatted(path, fields.path("confirmedRowCount")));
      }
      if (identity.equals(inputIdentity)) {
        return mapper.treeToValue(fields, Checkpoint.class);
      }
      if (identity.startsWith(identityPrefix) && hasUnconfirmedRows()) {
        throw new IllegalStateException(
            "an interrupted run of this file had other options (%s). Repeat those to resume it, or pass --restart, which starts at the first row and overwrites later writes"
                .formatted(identity.substring(identityPrefix.length())));
      }
      return null;
    } catch (JacksonException exception) {
      throw new IllegalStateException(
          "cannot read the checkpoint " + path + "; --restart starts at the first row", exception);
    }
  }

  private JsonNode readFields() {
    return Files.exists(path) ? mapper.readTree(path) : mapper.missingNode();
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
    try {
      Files.createDirectories(path.toAbsolutePath().getParent());
      try (AtomicOutputFile file = new AtomicOutputFile(path)) {
        file.getStream().write(mapper.writeValueAsBytes(checkpoint));
        file.commitFile();
      }
    } catch (IOException exception) {
      throw new IOException(
          "cannot write the checkpoint %s (%s); %s".formatted(path, exception, DIRECTORY_REMEDY),
          exception);
    }
  }
}
