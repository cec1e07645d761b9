package dev.currant.comparison.suite;

import static dev.currant.comparison.suite.Schedule.CASSANDRA;
import static dev.currant.comparison.suite.Schedule.CURRANT;

import dev.currant.bench.mix.KeyDistribution;
import dev.currant.comparison.mix.ClientGroup;
import dev.currant.comparison.mix.MixGenerator;
import dev.currant.comparison.mix.StoreClient;
import dev.currant.comparison.server.CassandraCluster;
import dev.currant.comparison.server.Store;
import dev.currant.comparison.server.Workspace;
import dev.currant.comparison.workload.Measurement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The standard mix in the far region: capacity within the latency limit, and latency below it. */
public final class MixSuite {
  private static final double LIMIT_MILLIS = 10;
  private static final double MAX_ERROR_RATIO = 1e-4;
  private static final double LOAD_FRACTION = 0.7;

  /** QUORUM's best case: the links' delay without queueing. It cannot carry the rate of ONE. */
  private static final double QUORUM_ITEMS_PER_SECOND = 1000;

  private static final double FIRST_RATE_PER_CORE = 10_000;
  private static final Duration WARM_UP_STEP = Duration.ofSeconds(2);
  private static final Duration PAUSE_AFTER_OVERLOAD = Duration.ofSeconds(1);
  private static final String CAPACITY_PREFIX = "items/s per core, ";
  private static final String QUORUM = "QUORUM at 1k items/s";

  private final Workspace workspace;
  private final Schedule schedule;
  private final Report report;

  /** By store, where its next search starts. */
  private final Map<Store, Double> firstRates = new HashMap<>();

  public MixSuite(Workspace workspace, Schedule schedule, Report report) {
    this.workspace = workspace;
    this.schedule = schedule;
    this.report = report;
  }

  /** The first of {@code currants} is compared with Cassandra and with the others. */
  public void runSuite(List<? extends Store> currants, CassandraCluster cassandra)
      throws InterruptedException {
    try (ClientGroup clients = activateStore(cassandra, cassandra::connectQuorumClient)) {
      createGenerator(cassandra, clients, KeyDistribution.UNIFORM)
          .runMix(QUORUM_ITEMS_PER_SECOND, schedule.warmUp().dividedBy(6));
    }
    warmStore(cassandra);
    for (Store currant : currants) {
      warmStore(currant);
    }
    for (KeyDistribution distribution : schedule.distributions()) {
      String capacity = CAPACITY_PREFIX + distribution;
      measureCapacities(
          capacity, Stream.concat(Stream.of(cassandra), currants.stream()).toList(), distribution);
      report.addRow(capacity, CURRANT, CASSANDRA, "10");
      compareWithBaselines(capacity, currants);
      double rate =
          LOAD_FRACTION * report.getMedian(capacity, CASSANDRA) * workspace.cores.getCoresPerNode();
      if (rate > 0) {
        compareLatency(currants.getFirst(), cassandra, distribution, rate);
      }
    }
  }

  /** Measures only the capacity. The first of {@code currants} is compared with the others. */
  public void runCapacitySuite(List<? extends Store> currants) throws InterruptedException {
    for (Store currant : currants) {
      warmStore(currant);
    }
    for (KeyDistribution distribution : schedule.distributions()) {
      String capacity = CAPACITY_PREFIX + distribution;
      measureCapacities(capacity, currants, distribution);
      if (currants.size() == 1) {
        report.addRow(capacity, CURRANT);
      }
      compareWithBaselines(capacity, currants);
    }
  }

  private void measureCapacities(
      String measure, List<? extends Store> stores, KeyDistribution distribution)
      throws InterruptedException {
    for (int round = 0; round < schedule.roundCount(); round++) {
      for (Store store : stores) {
        measureCapacity(measure, store, distribution);
      }
    }
  }

  private void compareWithBaselines(String measure, List<? extends Store> currants) {
    currants.stream()
        .skip(1)
        .forEach(other -> report.addRow(measure, CURRANT, other.getName(), ""));
  }

  private void compareLatency(
      Store currant, CassandraCluster cassandra, KeyDistribution distribution, double rate)
      throws InterruptedException {
    String measure = "p99 ms at %.0fk items/s, %s".formatted(rate / 1000, distribution);
    record Subject(String name, Store store, StoreClient.Factory clients, double rate) {}
    StoreClient.Factory quorumClients = cassandra::connectQuorumClient;
    List<Subject> subjects =
        List.of(
            new Subject(QUORUM, cassandra, quorumClients, QUORUM_ITEMS_PER_SECOND),
            new Subject(CASSANDRA, cassandra, cassandra, rate),
            new Subject(CURRANT, currant, currant, rate));
    for (int round = 0; round < schedule.roundCount(); round++) {
      for (Subject subject : subjects) {
        try (ClientGroup clients = activateStore(subject.store, subject.clients)) {
          MixGenerator generator = createGenerator(subject.store, clients, distribution);
          generator.runMix(subject.rate / 2, Duration.ofSeconds(1));
          Measurement reads = generator.runMix(subject.rate, schedule.runDuration()).reads();
          report.addFigure(measure, subject.name, reads.getLatencyMillis(99), reads);
        }
      }
    }
    report.addRow(measure, CURRANT, CASSANDRA, "0.5");
    report.addRow(measure, CURRANT, QUORUM, "0.1");
  }

  /** Keeps the store near saturation, which rises as its code is compiled. */
  private void warmStore(Store store) throws InterruptedException {
    double rate = FIRST_RATE_PER_CORE * workspace.cores.getCoresPerNode();
    try (ClientGroup clients = activateStore(store, store)) {
      workspace.activateForWarmUp(store);
      MixGenerator generator = createGenerator(store, clients, KeyDistribution.UNIFORM);
      long endNanos = System.nanoTime() + schedule.getWarmUp(store.getName()).toNanos();
      while (System.nanoTime() - endNanos < 0) {
        Measurement reads = generator.runMix(rate, WARM_UP_STEP).reads();
        rate *= reads.getLatencyMillis(50) < LIMIT_MILLIS / 2 ? 1.4 : 0.7;
        System.err.printf("  warming %s: %s%n", store.getName(), reads);
      }
    }
    firstRates.put(store, rate / 2);
  }

  private void measureCapacity(String measure, Store store, KeyDistribution distribution)
      throws InterruptedException {
    try (ClientGroup clients = activateStore(store, store)) {
      MixGenerator generator = createGenerator(store, clients, distribution);
      double firstRate = firstRates.getOrDefault(store, 0.0);
      generator.runMix(Math.max(CapacitySearch.MIN_RATE, firstRate / 2), Duration.ofSeconds(1));
      double capacity =
          CapacitySearch.findCapacity(firstRate, rate -> runTrial(store, generator, rate));
      firstRates.put(store, capacity);
      report.addFigure(
          measure, store.getName(), capacity / workspace.cores.getCoresPerNode(), "per core");
    }
  }

  private boolean runTrial(Store store, MixGenerator generator, double rate)
      throws InterruptedException {
    TrialProbe probe = new TrialProbe(store, generator.clients());
    MixGenerator.Result result = generator.runMix(rate, schedule.runDuration());
    Measurement reads = result.reads();
    long errorCount = reads.errorCount() + result.writes().errorCount();
    System.err.printf(
        "  at %,.0f/s: %s; write p50 %.0f ms, %d failed writes%n    %d sent late, %s%n",
        rate,
        reads,
        result.writes().getLatencyMillis(50),
        result.writes().errorCount(),
        result.lateRequestCount(),
        probe.describeTrial());
    boolean passed =
        reads.getLatencyMillis(99) <= LIMIT_MILLIS
            && errorCount <= MAX_ERROR_RATIO * reads.itemCount();
    if (!passed) {
      Thread.sleep(PAUSE_AFTER_OVERLOAD);
    }
    return passed;
  }

  private ClientGroup activateStore(Store store, StoreClient.Factory factory)
      throws InterruptedException {
    workspace.activateStore(store);
    return ClientGroup.connectClients(factory, Math.max(1, workspace.cores.clients().size() / 3));
  }

  private MixGenerator createGenerator(
      Store store, ClientGroup clients, KeyDistribution distribution) {
    return new MixGenerator(
        clients,
        List.of(store.getNodes().getLast()),
        workspace.dataset.getKeyCount(),
        distribution);
  }
}
