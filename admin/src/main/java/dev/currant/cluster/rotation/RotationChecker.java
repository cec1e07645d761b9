package dev.currant.cluster.rotation;

import dev.currant.cluster.status.ClientCredentials;
import dev.currant.cluster.status.NodeProbe;
import dev.currant.cluster.status.NodeStatus;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.server.config.Topology;
import dev.currant.server.security.Fingerprints;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Verifies that every node and connection is ready for the next step of a rotation. */
public final class RotationChecker {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final int MAX_LISTED_COUNT = 10;
  private static final int MAX_CONCURRENT_REQUESTS = 256;
  private static final Pattern CLIENT_LINE =
      Pattern.compile(" addr=(\\S+) .* user=(\\S+) secret=(\\S+)");

  private final List<Topology.Node> nodes;
  private final ClientCredentials credentials;
  private final Duration timeout;

  /** {@code timeout} is how long each check waits for the cluster. */
  public RotationChecker(Topology topology, ClientCredentials credentials, Duration timeout) {
    this.nodes = topology.listAllNodes();
    this.credentials = credentials;
    this.timeout = timeout;
  }

  /** Throws {@link IOException} unless all nodes come to use {@code files} as they are here. */
  public void awaitFiles(List<Path> files) throws IOException, InterruptedException {
    Map<Path, String> fingerprintsByFile = new LinkedHashMap<>();
    files.forEach(file -> fingerprintsByFile.put(file, Fingerprints.fingerprintFile(file)));
    awaitNoProblem(
        "not all nodes use these files",
        () ->
            NodeProbe.probeNodes(nodes, credentials).stream()
                .flatMap(
                    status ->
                        findProblem(status, fingerprintsByFile)
                            .map(problem -> status.nodeId() + ": " + problem)
                            .stream())
                .toList());
  }

  /** Throws {@link IOException} while a connection is logged in with one of these secrets. */
  public void awaitUnusedSecrets(List<String> fingerprints)
      throws IOException, InterruptedException {
    if (!fingerprints.isEmpty()) {
      awaitNoProblem(
          "connections still use the old secret; give their clients the new one, or pass --force to close them",
          () ->
              nodes.stream()
                  .gather(
                      Gatherers.mapConcurrent(
                          MAX_CONCURRENT_REQUESTS, node -> listConnections(node, fingerprints)))
                  .flatMap(List::stream)
                  .toList());
    }
  }

  private Optional<String> findProblem(NodeStatus status, Map<Path, String> fingerprintsByFile) {
    Map<String, String> info = status.info();
    if (info.isEmpty()) {
      return Optional.of("no reply (" + status.detail() + ")");
    } else if (Integer.parseInt(info.getOrDefault("feature_level", "1"))
        < FeatureLevel.RELEASE_0_3) {
      return Optional.of(
          "rotation needs feature level 2; upgrade all nodes, and run 'currant cluster finalize-upgrade'");
    } else if (!info.containsKey("credentials_fingerprints")) {
      return Optional.of("the command needs the admin password");
    } else if (Integer.parseInt(info.getOrDefault("topology_nodes", "0")) > nodes.size()) {
      return Optional.of("it knows nodes that the topology file lacks");
    }
    String error = info.getOrDefault("credentials_reload_error", "");
    if (!error.isEmpty()) {
      return Optional.of(error);
    }
    List<String> loaded = List.of(info.getOrDefault("credentials_fingerprints", "").split(",", -1));
    return fingerprintsByFile.entrySet().stream()
        .filter(entry -> !loaded.contains(entry.getValue()))
        .map(
            entry ->
                "its %1$s or %1$s.rotation differs, or its settings do not name the file"
                    .formatted(entry.getKey().getFileName()))
        .findFirst();
  }

  private List<String> listConnections(Topology.Node node, List<String> fingerprints) {
    try {
      return CLIENT_LINE
          .matcher(NodeProbe.requestClientList(node.getAddress(node.region()), credentials))
          .results()
          .filter(match -> fingerprints.contains(match.group(3)))
          .map(match -> "%s: from %s as %s".formatted(node.id(), match.group(1), match.group(2)))
          .toList();
    } catch (IOException exception) {
      return List.of(node.id() + ": " + exception.getMessage());
    }
  }

  private void awaitNoProblem(String summary, Supplier<List<String>> problemFinder)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (List<String> problems = problemFinder.get();
        !problems.isEmpty();
        problems = problemFinder.get()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new IOException(
            summary
                + ":"
                + problems.stream()
                    .limit(MAX_LISTED_COUNT)
                    .map(problem -> "\n  " + problem)
                    .collect(Collectors.joining())
                + (problems.size() > MAX_LISTED_COUNT
                    ? "\n  and %d more".formatted(problems.size() - MAX_LISTED_COUNT)
                    : ""));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
