package dev.currant.bench.fault;

import dev.currant.bench.measure.FaultPeriod;
import dev.currant.bench.runtime.TaskGroup;
import dev.currant.bench.runtime.Timeline;
import dev.currant.bench.scenario.Fault;
import dev.currant.bench.scenario.Scenario;
import dev.currant.cluster.LocalCluster;
import dev.currant.cluster.LocalNode;
import dev.currant.cluster.link.LinkSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs each of a scenario's faults on its own thread, at its time. */
public final class FaultSchedule {
  private final Scenario scenario;
  private final List<String> regions;
  private final Consumer<String> announcer;
  private final List<FaultPeriod> periods = new CopyOnWriteArrayList<>();
  private final @Nullable FaultInjector injector;

  /**
   * Prepares the faults, which includes the snapshots for {@code restore}.
   *
   * @param cluster null for an existing cluster, whose faults must all be declared
   */
  public FaultSchedule(
      Scenario scenario,
      @Nullable LocalCluster cluster,
      Path snapshotDirectory,
      CountDownLatch bulkTrafficEnd,
      Consumer<String> announcer)
      throws IOException {
    this.scenario = scenario;
    this.regions = scenario.cluster().listRegions();
    this.announcer = announcer;
    this.injector =
        cluster == null
            ? null
            : new FaultInjector(
                cluster, snapshotDirectory, scenario, this::startPeriod, bulkTrafficEnd);
    if (cluster != null && scenario.faults().stream().anyMatch(FaultSchedule::canRestore)) {
      for (LocalNode node : cluster.getAllNodes()) {
        getInjector().saveSnapshot(node.id());
      }
    }
  }

  /** Throws an {@link IllegalArgumentException} if this process cannot inject one of the faults. */
  public static void validateEnvironment(Scenario scenario) {
    if (scenario.faults().stream()
        .anyMatch(
            fault -> fault instanceof Fault.OfNode node && node.kind() == Fault.Kind.SLOW_DISK)) {
      var _ = FaultInjector.getSlowDiskDirectory();
    }
  }

  /** Returns the jars of the release on which a rolling upgrade starts. */
  public static Path getPreviousLibraryDirectory() {
    String directory = System.getenv("PREVIOUS_RELEASE_LIB");
    if (directory == null) {
      throw new IllegalArgumentException(
          "a fault of kind 'rolling_upgrade' needs the variable PREVIOUS_RELEASE_LIB, with the lib directory of the previous release's archive");
    }
    return Path.of(directory);
  }

  /** Returns a live view of the periods so far. */
  public List<FaultPeriod> getPeriods() {
    return Collections.unmodifiableList(periods);
  }

  /** Returns one future per thread, which completes when its faults have ended. */
  public List<CompletableFuture<Void>> startFaults(
      Timeline timeline, SplittableRandom random, TaskGroup tasks) {
    List<CompletableFuture<Void>> threads = new ArrayList<>();
    for (Fault fault : scenario.faults()) {
      int threadCount = fault instanceof Fault.Drawn drawn ? drawn.concurrency() : 1;
      for (int index = 0; index < threadCount; index++) {
        SplittableRandom threadRandom = random.split();
        threads.add(tasks.startTask(() -> runFault(fault, timeline, threadRandom)));
      }
    }
    return threads;
  }

  private void runFault(Fault fault, Timeline timeline, SplittableRandom random)
      throws IOException, InterruptedException {
    if (!(fault instanceof Fault.ReadingRegion)) {
      timeline.sleepUntil(fault.startSeconds());
    }
    switch (fault) {
      case Fault.ReadingRegion region -> getInjector().runReadingRegion(region, timeline);
      case Fault.OfNode node -> getInjector().runNodeFault(node, random);
      case Fault.Sequence sequence -> {
        for (Fault.OfNode step : sequence.steps()) {
          getInjector().runNodeFault(step, random);
          Timeline.sleepSeconds(sequence.gapSeconds());
        }
      }
      case Fault.Upgrade upgrade -> {
        for (Path libraryDirectory : Arrays.asList(null, getPreviousLibraryDirectory(), null)) {
          announcer.accept(libraryDirectory == null ? "upgrade" : "return to the previous release");
          getInjector().selectRelease(libraryDirectory);
          runFault(upgrade.restarts(), timeline, random);
        }
        announcer.accept("finalize the upgrade");
        getInjector().finalizeUpgrade();
      }
      case Fault.Reshard reshard -> getInjector().runReshard(reshard, announcer);
      case Fault.OfLink link -> getInjector().runLinkFault(link);
      case Fault.Declared declared -> {
        FaultPeriod period = startPeriod(Objects.requireNonNullElse(declared.subject(), declared));
        Timeline.sleepSeconds(declared.durationSeconds());
        period.markUndone();
        period.markEnded();
      }
      case Fault.Drawn drawn -> {
        while (true) {
          double startSeconds =
              timeline.getElapsedSeconds() + random.nextDouble(2 * drawn.meanGapSeconds());
          if (startSeconds >= drawn.startSeconds() + drawn.durationSeconds()) {
            break;
          }
          runFault(drawFault(drawn, startSeconds, random), timeline, random);
        }
      }
    }
  }

  private Fault drawFault(Fault.Drawn drawn, double startSeconds, SplittableRandom random) {
    Fault.Kind kind = drawn.kinds().get(random.nextInt(drawn.kinds().size()));
    double durationSeconds = random.nextDouble(drawn.maxFaultSeconds());
    if (kind != Fault.Kind.LINK && kind != Fault.Kind.CUT) {
      int regionIndex = random.nextInt(scenario.cluster().listVotingRegions().size());
      int readReplicaCount = scenario.countReadReplicas(regionIndex);
      return new Fault.OfNode(
          kind,
          startSeconds,
          durationSeconds,
          regionIndex,
          random.nextInt(scenario.cluster().shardCount()),
          readReplicaCount == 0 ? 0 : random.nextInt(readReplicaCount + 1),
          false);
    }
    var links = scenario.cluster().listDirectedLinks();
    var link = links.get(random.nextInt(links.size()));
    LinkSettings settings =
        kind == Fault.Kind.CUT
            ? link.settings().withCut(true)
            : link.settings()
                .withRttMs(link.settings().rttMs() * random.nextInt(1, 5))
                .withLossPercent(random.nextInt(6))
                .withLossBurstPackets(random.nextInt(1, 6));
    return new Fault.OfLink(
        startSeconds,
        durationSeconds,
        List.of(regions.indexOf(link.source()), regions.indexOf(link.destination())),
        settings);
  }

  private FaultPeriod startPeriod(Fault fault) {
    String description = describeFault(fault);
    announcer.accept("fault: " + description);
    FaultPeriod period = new FaultPeriod(fault, description);
    periods.add(period);
    return period;
  }

  private String describeFault(Fault fault) {
    if (fault instanceof Fault.OfNode node) {
      return node.kind().name().toLowerCase(Locale.ROOT) + " " + node.formatNodeId(regions);
    }
    if (fault instanceof Fault.OfLink link) {
      String name =
          link.regionIndexes().stream().map(regions::get).collect(Collectors.joining("-"));
      return link.settings().cut()
          ? "cut " + name
          : String.format(
              Locale.ROOT,
              "link %s at %.0f ms and %.1f%% loss",
              name,
              link.settings().rttMs(),
              link.settings().lossPercent());
    }
    return fault instanceof Fault.ReadingRegion region
        ? "no nodes in " + regions.get(region.regionIndex())
        : "declared";
  }

  private FaultInjector getInjector() {
    return Objects.requireNonNull(injector, "only a local cluster has an injector");
  }

  private static boolean canRestore(Fault fault) {
    return (fault instanceof Fault.OfNode node && node.kind() == Fault.Kind.RESTORE)
        || (fault instanceof Fault.Drawn drawn && drawn.kinds().contains(Fault.Kind.RESTORE));
  }
}
