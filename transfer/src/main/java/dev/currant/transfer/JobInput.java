package dev.currant.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a job reads, as far as that is known before its first row is sent.
 *
 * @param file null for a pipe
 * @param firstKeyDigest the SHA-256 of the first row's key
 * @param interpretation describes the command, and the options that turn the input into rows
 */
public record JobInput(@Nullable InputFile file, String firstKeyDigest, String interpretation) {
  private static final Path HOST_NAME_FILE = Path.of("/proc/sys/kernel/hostname");

  /** A regular file. {@code digest} is the SHA-256 of its content. */
  public record InputFile(String hostName, String path, String digest) {
    private String formatLocation() {
      return hostName + ":" + path;
    }
  }

  /** Reads all of {@code input} if it is a regular file. */
  public static JobInput describeInput(Path input, byte[] firstKey, String interpretation)
      throws IOException {
    if (!Files.isRegularFile(input)) {
      return describePipe(firstKey, interpretation);
    }
    String digest = Digests.digestFile(input);
    InputFile file =
        new InputFile(Files.readString(HOST_NAME_FILE).strip(), resolvePath(input, digest), digest);
    return new JobInput(file, Digests.digestBytes(firstKey), interpretation);
  }

  public static JobInput describePipe(byte[] firstKey, String interpretation) {
    return new JobInput(null, Digests.digestBytes(firstKey), interpretation);
  }

  /** An unlinked file, such as a here-document, has no path, so {@code digest} names it. */
  private static String resolvePath(Path input, String digest) throws IOException {
    try {
      return input.toRealPath().toString();
    } catch (NoSuchFileException exception) {
      return "unlinked file " + digest;
    }
  }

  /** Returns the names under which a later run finds this job, the most specific one first. */
  List<String> listJobNames() {
    String firstKeyName = "first-key:" + firstKeyDigest;
    return file == null
        ? List.of(firstKeyName)
        : List.of(
            "content:" + file.digest(),
            "location:" + Digests.digestBytes(file.formatLocation().getBytes(UTF_8)),
            firstKeyName);
  }

  /** Only the rows themselves tell whether a pipe has the content of {@code other}. */
  boolean mayHaveContentOf(JobInput other) {
    return file == null || other.file == null || file.digest().equals(other.file.digest());
  }

  boolean hasLocationOf(JobInput other) {
    return file != null
        && other.file != null
        && file.formatLocation().equals(other.file.formatLocation());
  }
}
