package dev.currant.cli;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a local cluster or one on several hosts. */
final class ClusterSelection {
  @Option(names = "--dir", paramLabel = "D", description = "The directory of a local cluster.")
  private @Nullable Path directory;

  @Option(
      names = "--topology",
      paramLabel = "FILE",
      description = "The topology file of a cluster on several hosts.")
  private @Nullable Path topologyFile;

  boolean isLocal() {
    return directory != null;
  }

  /** Returns the directory if {@link #isLocal}, and the topology file otherwise. */
  Path getPath() {
    if (directory != null && topologyFile == null) {
      return directory;
    }
    if (topologyFile != null && directory == null) {
      return topologyFile;
    }
    throw new IllegalArgumentException("give exactly one of --dir and --topology");
  }
}
