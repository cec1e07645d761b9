package dev.currant.cluster.upgrade;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file beside the topology file with a feature level that the cluster has reached. It outlasts
 * the erasure of all data directories, but only the host that raised the level has it.
 */
public final class LevelRecord {
  private final Path file;
  private final String clusterId;

  public LevelRecord(Path topologyFile, String clusterId) {
    this.file = topologyFile.resolveSibling("feature-level");
    this.clusterId = clusterId;
  }

  /** Returns 0 unless the file has a level of this cluster. */
  public int readLevel() throws IOException {
    Matcher matcher =
        Pattern.compile(Pattern.quote(clusterId) + " (\\d\\d?)")
            .matcher(Files.exists(file) ? Files.readString(file).strip() : "");
    return matcher.matches() ? Integer.parseInt(matcher.group(1)) : 0;
  }

  /** The directory may be read-only, so a failure only goes to {@code reporter}. */
  public void writeLevel(int level, Consumer<String> reporter) {
    try {
      Files.writeString(file, clusterId + " " + level + "\n");
    } catch (IOException exception) {
      reporter.accept("cannot write %s: %s".formatted(file, exception));
    }
  }
}
