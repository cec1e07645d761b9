package dev.currant.bench.fault;

import dev.currant.bench.measure.FaultPeriod;
import dev.currant.bench.runtime.Timeline;
import dev.currant.bench.scenario.Fault;
import dev.currant.bench.scenario.Scenario;
import dev.currant.cluster.FileTrees;
import dev.currant.cluster.LocalCluster;
import dev.currant.cluster.reshard.ReshardTarget;
import dev.currant.cluster.upgrade.UpgradeFinalizer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Injects faults, undoes them and records their periods. Thread-safe. Faults of one node or link
 * run one at a time, and at most W-1 voters of a shard have an old or empty disk, counted until
 * they serve.
 */
final class FaultInjector {
  /** After the undo, or once the node serves, clients get this long to reconnect. */
  private static final double SETTLE_SECONDS = 1;

  private static final double MIN_PAUSE_SECONDS = 0.05;
  private static final double MAX_PAUSE_SECONDS = 0.2;
  private static final double PAUSE_INTERVAL_SECONDS = 1;
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(10);

  private final LocalCluster cluster;
  private final Path snapshotDirectory;
  private final List<String> regions;
  private final int writeQuorum;
  private final Function<Fault, FaultPeriod> periodStarter;
  private final CountDownLatch bulkTrafficEnd;
  private final Map<Object, Semaphore> targetLocks = new ConcurrentHashMap<>();
  private final Map<Integer, Semaphore> diskLossPermits = new ConcurrentHashMap<>();

  FaultInjector(
      LocalCluster cluster,
      Path snapshotDirectory,
      Scenario scenario,
      Function<Fault, FaultPeriod> periodStarter,
      CountDownLatch bulkTrafficEnd) {
    this.cluster = cluster;
    this.snapshotDirectory = snapshotDirectory;
    this.regions = scenario.cluster().listRegions();
    this.writeQuorum = scenario.getWriteQuorum();
    this.periodStarter = periodStarter;
    this.bulkTrafficEnd = bulkTrafficEnd;
  }

  /** Saves the copy of a node's data directory that a later {@code restore} starts from. */
  void saveSnapshot(String nodeId) throws IOException {
    FileTrees.deleteTree(snapshotDirectory.resolve(nodeId));
    cluster.copyDataDirectory(nodeId, snapshotDirectory.resolve(nodeId));
  }

  void runNodeFault(Fault.OfNode fault, SplittableRandom random)
      throws IOException, InterruptedException {
    String nodeId = fault.formatNodeId(regions);
    boolean losesDisk = fault.kind() == Fault.Kind.WIPE || fault.kind() == Fault.Kind.RESTORE;
    int permitCount = losesDisk && fault.copyIndex() == 0 ? 1 : 0;
    Semaphore nodeLock = targetLocks.computeIfAbsent(nodeId, _ -> new Semaphore(1));
    Semaphore permits =
        diskLossPermits.computeIfAbsent(fault.shardIndex(), _ -> new Semaphore(writeQuorum - 1));
    nodeLock.acquire();
    permits.acquire(permitCount);
    FaultPeriod period = periodStarter.apply(fault);
    Closeable injection = injectNodeFault(fault.kind(), nodeId);
    Timeline timeline = new Timeline(System.nanoTime());
    while (fault.kind() == Fault.Kind.REPEATED_PAUSE
        && (timeline.getElapsedSeconds() < fault.durationSeconds()
            || (fault.lastsUntilBulkEnds() && bulkTrafficEnd.getCount() > 0))) {
      double startSeconds = timeline.getElapsedSeconds();
      try (Closeable _ = injectNodeFault(Fault.Kind.PAUSE, nodeId)) {
        Timeline.sleepSeconds(random.nextDouble(MIN_PAUSE_SECONDS, MAX_PAUSE_SECONDS));
      }
      timeline.sleepUntil(startSeconds + PAUSE_INTERVAL_SECONDS);
    }
    timeline.sleepUntil(fault.durationSeconds());
    if (fault.lastsUntilBulkEnds()) {
      bulkTrafficEnd.await();
    }
    period.markUndone();
    injection.close();
    cluster.waitUntilServing(List.of(nodeId), RECOVERY_TIMEOUT);
    period.markServing();
    endPeriod(period);
    permits.release(permitCount);
    nodeLock.release();
  }

  void runLinkFault(Fault.OfLink fault) throws IOException, InterruptedException {
    String first = regions.get(fault.regionIndexes().get(0));
    String second = regions.get(fault.regionIndexes().get(1));
    Semaphore linkLock = targetLocks.computeIfAbsent(Set.of(first, second), _ -> new Semaphore(1));
    linkLock.acquire();
    FaultPeriod period = periodStarter.apply(fault);
    cluster.setLink(first, second, _ -> fault.settings());
    Timeline.sleepSeconds(fault.durationSeconds());
    period.markUndone();
    cluster.restoreLink(first, second);
    endPeriod(period);
    linkLock.release();
  }

  void selectRelease(@Nullable Path libraryDirectory) throws IOException {
    LocalCluster.selectRelease(cluster.getDirectory(), libraryDirectory);
  }

  /** Has no period, so the ordinary limits apply. */
  void finalizeUpgrade() throws IOException, InterruptedException {
    UpgradeFinalizer.Result result = cluster.createUpgradeFinalizer().finalizeUpgrade();
    if (result.previousLevel() == result.level()) {
      throw new IOException("PREVIOUS_RELEASE_LIB has the feature level of this release");
    }
    Timeline.sleepSeconds(SETTLE_SECONDS);
  }

  void runReshard(Fault.Reshard reshard, Consumer<String> announcer)
      throws IOException, InterruptedException {
    for (int shardCount : reshard.shardCounts()) {
      cluster.reshardCluster(ReshardTarget.createEvenTarget(shardCount), false, announcer);
      Timeline.sleepSeconds(reshard.gapSeconds());
    }
  }

  /** Starts with the warm-up, since the region has no nodes until the fault's start. */
  void runReadingRegion(Fault.ReadingRegion fault, Timeline timeline)
      throws IOException, InterruptedException {
    String region = regions.get(fault.regionIndex());
    FaultPeriod period = periodStarter.apply(fault);
    timeline.sleepUntil(fault.startSeconds());
    period.markUndone();
    cluster.addReadingRegion(region, fault.copyCount());
    period.markServing();
    endPeriod(period);
    Timeline.sleepSeconds(fault.durationSeconds());
    // The region's reads cross a link from now on, so this period never ends.
    var _ = periodStarter.apply(fault);
    cluster.removeReadingRegion(region);
    Timeline.sleepSeconds(SETTLE_SECONDS);
  }

  /** Closing the result undoes the fault. */
  private Closeable injectNodeFault(Fault.Kind kind, String nodeId) throws IOException {
    switch (kind) {
      case PAUSE -> {
        cluster.pauseNode(nodeId);
        return () -> cluster.resumeNode(nodeId);
      }
      case REPEATED_PAUSE -> {
        return () -> {};
      }
      case SLOW_DISK -> {
        Path marker = Files.createFile(getSlowDiskMarker(nodeId));
        return () -> Files.delete(marker);
      }
      case STARVE -> {
        return new CpuStarvation(cluster.getNode(nodeId).pid())::close;
      }
      case RESTART -> cluster.stopNode(nodeId);
      default -> killNode(kind, nodeId);
    }
    return () -> cluster.startNode(nodeId);
  }

  private void killNode(Fault.Kind kind, String nodeId) throws IOException {
    cluster.killNode(nodeId);
    if (kind == Fault.Kind.WIPE) {
      cluster.wipeNode(nodeId);
    } else if (kind == Fault.Kind.RESTORE) {
      cluster.restoreDataDirectory(nodeId, snapshotDirectory.resolve(nodeId));
    } else if (Files.exists(snapshotDirectory.resolve(nodeId))) {
      // Later restores then return to disks of varying age.
      saveSnapshot(nodeId);
    }
  }

  /** Returns the directory in which a file named after a process id slows that process's disk. */
  static Path getSlowDiskDirectory() {
    String directory = System.getenv("SLOW_DISK_DIRECTORY");
    if (directory == null) {
      throw new IllegalArgumentException(
          "a fault of kind 'slow_disk' needs a preloaded library; run the scenario with benchmarks/outage/run.sh");
    }
    return Path.of(directory);
  }

  private Path getSlowDiskMarker(String nodeId) throws IOException {
    return getSlowDiskDirectory().resolve(Long.toString(cluster.getNode(nodeId).pid()));
  }

  private static void endPeriod(FaultPeriod period) throws InterruptedException {
    Timeline.sleepSeconds(SETTLE_SECONDS);
    period.markEnded();
  }
}
