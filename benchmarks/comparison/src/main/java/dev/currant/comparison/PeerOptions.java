package dev.currant.comparison;

import dev.currant.comparison.CompareCommand.Suite;
import dev.currant.comparison.server.CassandraCluster;
import dev.currant.comparison.server.Workspace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** Where the other stores' programs are. */
final class PeerOptions {
  @Option(names = "--valkey-server", description = "The program, as a path or a name on PATH.")
  private String valkeyProgram = "valkey-server";

  @Option(names = "--cassandra-jdk", description = "A JDK 17, for Cassandra's nodes.")
  private Path cassandraJdk = Path.of("/usr/lib/jvm/java-17-openjdk-amd64");

  @Option(names = "--cassandra-heap-gb", description = "The heap of each Cassandra node.")
  private int cassandraHeapGb = 8;

  static Path getCheckout() {
    return Path.of(System.getProperty("currant.root", "."));
  }

  String getValkeyProgram() {
    return valkeyProgram;
  }

  /** Fails before anything starts if a suite's program is missing. */
  void checkPrograms(List<Suite> suites) {
    if ((suites.contains(Suite.VALKEY) || suites.contains(Suite.NEAR_CACHE))
        && Stream.of((System.getenv("PATH") + ":").split(":", -1))
            .noneMatch(
                directory -> Files.isExecutable(Path.of(directory).resolve(valkeyProgram)))) {
      throw new IllegalArgumentException(
          "no program '%s'; install the package valkey-server, or pass --valkey-server"
              .formatted(valkeyProgram));
    }
    if ((suites.contains(Suite.CASSANDRA_READS) || suites.contains(Suite.CASSANDRA_WRITES))
        && !Files.isExecutable(cassandraJdk.resolve("bin/java"))) {
      throw new IllegalArgumentException(
          "no JDK in '%s'; install a JDK 17 and pass it as --cassandra-jdk"
              .formatted(cassandraJdk));
    }
  }

  /** Downloads Cassandra's jars with Maven, unless it has them. */
  CassandraCluster.Settings resolveCassandra(Workspace workspace, boolean syncsCommitLog)
      throws IOException, InterruptedException {
    Path project = getCheckout().resolve("benchmarks/comparison/cassandra").toAbsolutePath();
    workspace.runCommand(
        workspace.cores.all(),
        List.of("mvn", "-q", "-B", "-f", project.toString(), "dependency:copy-dependencies"));
    return new CassandraCluster.Settings(
        cassandraJdk, project.resolve("target/dependency"), cassandraHeapGb, syncsCommitLog);
  }
}
