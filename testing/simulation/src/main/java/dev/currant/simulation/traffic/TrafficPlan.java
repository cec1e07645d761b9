package dev.currant.simulation.traffic;

import static dev.currant.simulation.runtime.Durations.SECOND;

import dev.currant.simulation.load.Flow;
import dev.currant.simulation.network.NetworkProfile;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoublePredicate;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The flows and faults of one run: the standard mix, and what a {@link TrafficScenario} adds. Times
 * are seconds from the scenario's event. Key index 0 is the most read and most written.
 */
final class TrafficPlan {
  static final int FAR_REGION = 2;
  static final int BATCH_ROW_COUNT = 200;

  /** Latency is measured from the event for this long, and then the traffic ends. */
  static final int MEASURED_SECONDS = 20;

  /** The replicas start and find each other before the warm-up. */
  private static final int START_SECONDS = 3;

  final Scenario scenario;
  final StandardMix mix;
  final SplittableRandom random;
  final List<Flow> flows = new ArrayList<>();
  final Flow standardReads;
  final Flow standardWrites;
  final BitSet saleKeys = new BitSet();
  final int warmUpSeconds;

  /** Whether every row starts in the cache, with its write history. */
  boolean hasWarmCache = true;

  /** The size of every value of {@link #saleKeys}, or 0 for the usual sizes. */
  int saleValueBytes;

  /** The share of the writes of {@link #saleKeys} that are deletes. */
  double saleDeleteShare;

  /** Each request of this flow is a batch of {@link #BATCH_ROW_COUNT} writes. */
  @Nullable Flow batchFlow;

  /** One bit per region whose client sends requests from the event on. */
  int activeRegionMask = 0b111;

  /** One bit per region whose calls count in the statistics. */
  int measuredRegionMask = 0b111;

  TrafficPlan(TrafficSettings settings) {
    scenario = new Scenario(settings.seed(), 3, 2);
    scenario.ackHold = settings.ackHold();
    scenario.maxEstimateGapNanos = settings.maxEstimateGapNanos();
    scenario.keyCount = settings.catalogSize().keyCount + 1;
    scenario.shardCount = settings.catalogSize().shardCount;
    scenario.networkProfile = NetworkProfile.createWithLoss(settings.lossPercent() / 100);
    settings.geometry().applyTo(scenario);
    warmUpSeconds = settings.warmUpSeconds();
    random = new SplittableRandom(settings.seed()).split();
    scenario.keySuffix = random.nextLong();
    mix = new StandardMix(getUnusedKey(), settings.seed(), scenario.createReplicaConfig(0));
    standardReads =
        addReads(
            -warmUpSeconds,
            MEASURED_SECONDS,
            StandardMix.READS_PER_SECOND,
            () -> mix.readKeys.drawKeyIndex(random));
    standardReads.confidences = settings::confidence;
    standardWrites =
        addWrites(
            -warmUpSeconds,
            MEASURED_SECONDS,
            StandardMix.WRITES_PER_SECOND,
            () -> mix.writeKeys.drawKeyIndex(random));
    settings.scenario().addEvent(this);
  }

  long convertToNanos(double seconds) {
    return (long) ((START_SECONDS + warmUpSeconds + seconds) * SECOND);
  }

  double convertToSeconds(long nanos) {
    return (double) (nanos - convertToNanos(0)) / SECOND;
  }

  Flow addReads(double start, double end, double readsPerSecond, IntSupplier keyIndexes) {
    flows.add(
        new Flow(
            false,
            convertToNanos(Math.max(start, -warmUpSeconds)),
            convertToNanos(end),
            readsPerSecond,
            keyIndexes));
    return flows.getLast();
  }

  Flow addWrites(double start, double end, double writesPerSecond, IntSupplier keyIndexes) {
    flows.add(
        new Flow(
            true,
            convertToNanos(Math.max(start, -warmUpSeconds)),
            convertToNanos(end),
            writesPerSecond,
            keyIndexes));
    return flows.getLast();
  }

  /** Gives {@code keyIndexes} 20% of all reads, and returns the flow of their writes. */
  Flow addSale(double start, double end, double writesPerSecond, int... keyIndexes) {
    for (int keyIndex : keyIndexes) {
      saleKeys.set(keyIndex);
    }
    IntSupplier keys = () -> keyIndexes[random.nextInt(keyIndexes.length)];
    addReads(start, end, StandardMix.READS_PER_SECOND / 4, keys).confidences =
        standardReads.confidences;
    return addWrites(start, end, writesPerSecond, keys);
  }

  /** Writes cold keys in turn from the near regions; the far region reads each after its reply. */
  Flow addFollowedWrites(double start, double writesPerSecond, DoublePredicate isFollowedAt) {
    int coldKeyCount = getUnusedKey() / 2;
    Flow writes =
        addWrites(
            start, MEASURED_SECONDS, writesPerSecond, createKeyCycle(coldKeyCount, coldKeyCount));
    writes.regionCount = TrafficPlan.FAR_REGION;
    writes.isFollowedAt = nanos -> isFollowedAt.test(convertToSeconds(nanos));
    return writes;
  }

  /** Applies a link fault between the far region and each near one. */
  void addFarLinkFaults(FaultKind kind, double start, double durationSeconds, long magnitude) {
    for (int region = 0; region < TrafficPlan.FAR_REGION; region++) {
      addFault(kind, start, durationSeconds, region, magnitude);
    }
  }

  /** Adds a fault of the node of {@code region}, or of its link to the far region. */
  void addFault(FaultKind kind, double start, double durationSeconds, int region, long magnitude) {
    addFault(kind, start, durationSeconds, region, FAR_REGION, magnitude);
  }

  void addFault(
      FaultKind kind,
      double start,
      double durationSeconds,
      int region,
      int peerRegion,
      long magnitude) {
    long durationNanos = (long) (durationSeconds * SECOND);
    scenario.faults.add(
        new Fault(kind, convertToNanos(start), durationNanos, region, peerRegion, magnitude));
  }

  /** Returns region a, b or c for seed 1, 2 or 3. */
  int selectRegionBySeed() {
    return Math.floorMod(scenario.seed - 1, scenario.replicaCount);
  }

  /** Returns the one key outside the catalog, which was never read or written. */
  int getUnusedKey() {
    return scenario.keyCount - 1;
  }

  /** Returns after how long the far region notices a stall of both its links. */
  double getFarDelaySeconds() {
    long[] delayNanos = scenario.delayNanos[TrafficPlan.FAR_REGION];
    return (double) Math.min(delayNanos[0], delayNanos[1]) / SECOND;
  }

  /** Returns a key of the less popular half. */
  int drawColdKey() {
    return random.nextInt(scenario.keyCount / 2, getUnusedKey());
  }

  /** Returns a key that the standard mix reads and writes, but not often. */
  int drawLowRateKey() {
    return random.nextInt(10_000, 100_000);
  }

  /** Returns consecutive keys from {@code firstKeyIndex}, which repeat after {@code keyCount}. */
  static IntSupplier createKeyCycle(int firstKeyIndex, int keyCount) {
    int[] drawCount = {0};
    return () -> firstKeyIndex + drawCount[0]++ % keyCount;
  }
}
