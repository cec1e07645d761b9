package dev.currant.comparison;

import dev.currant.bench.mix.KeyDistribution;
import dev.currant.cluster.FileTrees;
import dev.currant.comparison.server.CassandraCluster;
import dev.currant.comparison.server.CoreLayout;
import dev.currant.comparison.server.CurrantCluster;
import dev.currant.comparison.server.RespStore;
import dev.currant.comparison.server.ValkeyRegions;
import dev.currant.comparison.server.ValkeyServer;
import dev.currant.comparison.server.Workspace;
import dev.currant.comparison.suite.ClientSuite;
import dev.currant.comparison.suite.MixSuite;
import dev.currant.comparison.suite.NearCacheSuite;
import dev.currant.comparison.suite.Report;
import dev.currant.comparison.suite.Schedule;
import dev.currant.comparison.suite.ValkeySuite;
import dev.currant.comparison.suite.WriteSuite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "compare",
    description =
        "Starts the stores within this process's CPU affinity, and alternates their runs.")
final class CompareCommand implements Callable<Integer> {
  enum Suite {
    VALKEY,
    LETTUCE,
    NEAR_CACHE,
    CASSANDRA_READS,
    CASSANDRA_WRITES,
    /** Currant's part of {@link #CASSANDRA_READS}. */
    CAPACITY
  }

  private static final long DEFAULT_NEAR_CACHE_MB = 256;

  @Mixin private DatasetOptions datasetOptions = new DatasetOptions();
  @Mixin private PeerOptions peerOptions = new PeerOptions();

  @Parameters(paramLabel = "SUITE", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Suite> suites = List.copyOf(EnumSet.complementOf(EnumSet.of(Suite.CAPACITY)));

  @Option(names = "--rounds", description = "The runs of each store per measure.")
  private int roundCount = 3;

  @Option(names = "--distributions", split = ",", description = "The key distributions.")
  private List<KeyDistribution> distributions = List.of(KeyDistribution.values());

  @Option(names = "--duration-s", description = "The seconds of one run.")
  private int durationSeconds = 4;

  @Option(names = "--warm-up-s", description = "Cassandra's warm-up. Currant gets a third of it.")
  private int warmUpSeconds = 60;

  @Option(names = "--node-cores", description = "The cores of each node, except against Valkey.")
  private int coresPerNode = 4;

  @Option(names = "--writes-per-s", description = "Writes beside the reads, against Valkey.")
  private int writesPerSecond = 1000;

  @Option(
      names = "--near-cache-mb",
      description = "Each Currant client's near cache. By default 256 in NEAR_CACHE, else 0.")
  private @Nullable Long nearCacheMb;

  @Option(names = "--baseline", description = "Another checkout, for CASSANDRA_READS and CAPACITY.")
  private @Nullable Path baselineCheckout;

  @Option(names = "--dir", description = "Keeps the data and logs here, and reuses them.")
  private @Nullable Path keptDirectory;

  @Option(names = "--base-port", description = "The first of 1,100 ports.")
  private int basePort = 12_000;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    if (roundCount < 1 || durationSeconds < 1) {
      throw new IllegalArgumentException("--rounds and --duration-s must be at least 1");
    }
    // Both layouts are made now, since a suite narrows this process's affinity.
    CoreLayout singleCore = CoreLayout.divideAffinity(1);
    CoreLayout multiCore =
        suites.equals(List.of(Suite.VALKEY)) ? singleCore : CoreLayout.divideAffinity(coresPerNode);
    peerOptions.checkPrograms(suites);
    Path directory =
        keptDirectory != null ? keptDirectory : Files.createTempDirectory("currant-comparison");
    Report report = new Report();
    try {
      for (Suite suite : suites) {
        CoreLayout cores = suite == Suite.VALKEY ? singleCore : multiCore;
        try (Workspace workspace =
            new Workspace(directory, datasetOptions.createDataset(), cores)) {
          Runtime.getRuntime().addShutdownHook(new Thread(() -> closeWorkspace(workspace)));
          runSuite(suite, workspace, report);
        }
      }
    } finally {
      System.out.println(report.formatTable());
      if (keptDirectory == null) {
        FileTrees.deleteTree(directory);
      }
    }
    return 0;
  }

  private void runSuite(Suite suite, Workspace workspace, Report report)
      throws IOException, InterruptedException, ExecutionException {
    Schedule schedule =
        new Schedule(
            roundCount,
            distributions,
            Duration.ofSeconds(durationSeconds),
            Duration.ofSeconds(warmUpSeconds));
    long nearCacheBytes =
        Objects.requireNonNullElse(
                nearCacheMb, suite == Suite.NEAR_CACHE ? DEFAULT_NEAR_CACHE_MB : 0)
            << 20;
    CurrantCluster currant =
        workspace
            .addStore(
                new CurrantCluster(workspace, "Currant", PeerOptions.getCheckout(), nearCacheBytes))
            .startCluster(basePort);
    switch (suite) {
      case VALKEY -> {
        String program = peerOptions.getValkeyProgram();
        RespStore valkey =
            workspace
                .addStore(new ValkeyServer(workspace, "Valkey", program, basePort + 80))
                .startAlone();
        RespStore replicatedValkey =
            workspace
                .addStore(new ValkeyServer(workspace, "replicated Valkey", program, basePort + 81))
                .startReplicated();
        workspace.prepareDatasets();
        new ValkeySuite(workspace, schedule, report, writesPerSecond)
            .runSuite(currant, List.of(valkey, replicatedValkey));
      }
      case LETTUCE -> {
        workspace.prepareDatasets();
        List<String> command =
            Workspace.createJavaCommand(Main.class, "-Xms1g", "-Xmx1g", "-XX:+UseParallelGC");
        command.add("client");
        command.addAll(datasetOptions.formatOptions());
        new ClientSuite(workspace, schedule, report, command).runSuite(currant);
      }
      case NEAR_CACHE -> {
        ValkeyRegions valkey =
            workspace
                .addStore(new ValkeyRegions(workspace, PeerOptions.getCheckout()))
                .startServers(peerOptions.getValkeyProgram(), basePort + 40);
        workspace.prepareDatasets();
        new NearCacheSuite(workspace, schedule, report).runSuite(currant, valkey);
      }
      case CASSANDRA_READS -> {
        List<CurrantCluster> currants = startBaseline(workspace, currant);
        CassandraCluster cassandra = startCassandra(workspace, false);
        workspace.prepareDatasets();
        new MixSuite(workspace, schedule, report).runSuite(currants, cassandra);
      }
      case CAPACITY -> {
        List<CurrantCluster> currants = startBaseline(workspace, currant);
        workspace.prepareDatasets();
        new MixSuite(workspace, schedule, report).runCapacitySuite(currants);
      }
      case CASSANDRA_WRITES -> {
        CassandraCluster cassandra = startCassandra(workspace, true);
        workspace.prepareDatasets();
        new WriteSuite(workspace, schedule, report).runSuite(currant, cassandra);
      }
    }
  }

  /** Returns {@code currant}, and then the cluster of {@code --baseline} if that is set. */
  private List<CurrantCluster> startBaseline(Workspace workspace, CurrantCluster currant)
      throws IOException, InterruptedException {
    if (baselineCheckout == null) {
      return List.of(currant);
    }
    CurrantCluster baseline = new CurrantCluster(workspace, "baseline", baselineCheckout, 0);
    return List.of(currant, workspace.addStore(baseline).startCluster(basePort + 40));
  }

  private CassandraCluster startCassandra(Workspace workspace, boolean syncsCommitLog)
      throws IOException, InterruptedException {
    CassandraCluster.Settings settings = peerOptions.resolveCassandra(workspace, syncsCommitLog);
    return workspace
        .addStore(new CassandraCluster(workspace, settings))
        .startCluster(basePort + 90);
  }

  private static void closeWorkspace(Workspace workspace) {
    try {
      workspace.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
