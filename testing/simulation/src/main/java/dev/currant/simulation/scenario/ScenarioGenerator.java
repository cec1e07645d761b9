package dev.currant.simulation.scenario;

import static dev.currant.simulation.runtime.Durations.MICROSECOND;
import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.IdlePolicy;
import dev.currant.core.api.ReadFanOut;
import dev.currant.simulation.network.NetworkProfile;
import dev.currant.simulation.storage.StorageProfile;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/** Draws a whole scenario from a seed. */
public final class ScenarioGenerator {
  /** What a seed's faults and traffic are built around. */
  private enum Focus {
    INDEPENDENT_FAULTS,
    FLAPPING_LINKS,
    LARGE_FLUSHES
  }

  private static final int MAX_SHARD_COUNT = 300;

  /** The share of seeds with enough reads to fill a window of the stale bound. */
  private static final double HIGH_LOAD_PROBABILITY = 0.03;

  private static final double READ_REPLICA_PROBABILITY = 0.35;
  private static final double MOVE_PROBABILITY = 0.2;
  private static final double PURGE_PROBABILITY = 0.4;
  private static final double CLOCK_PATTERN_PROBABILITY = 0.15;
  private static final double TOKENLESS_READ_PROBABILITY = 0.8;
  private static final double BUSY_PROBABILITY = 0.2;
  private static final double UPDATE_PROBABILITY = 0.5;
  private static final double COMPETING_SEQUENCER_PROBABILITY = 0.5;
  private static final long COMPETING_SEQUENCER_END_NANOS = 6 * SECOND;
  private static final double CONDITIONAL_WRITE_PROBABILITY = 0.25;
  private static final int CONDITIONAL_KEY_COUNT = 256;
  private static final List<Integer> REPLICA_COUNTS = List.of(1, 2, 3, 3, 3, 3, 3, 3, 4, 5, 5, 5);
  private static final List<Double> CONFIDENCES = List.of(0.0, 0.9, 0.99, 0.999, 0.9999, 1.0);
  private static final List<double[]> NAMED_ROUND_TRIPS_MILLIS =
      List.of(new double[] {12, 70, 62}, new double[] {11, 17, 26}, new double[] {85, 171, 235});

  /** Traffic goes on for this long after the last fault, to show that the replicas serve again. */
  private static final long TRAFFIC_TAIL_NANOS = 2 * SECOND;

  private final RandomChoices choices;
  private final Scenario scenario;
  private final Focus focus;
  private boolean hasCatalog;

  private ScenarioGenerator(long seed) {
    SplittableRandom random = new SplittableRandom(seed).split();
    choices = new RandomChoices(random);
    int replicaCount = choices.drawElement(REPLICA_COUNTS);
    int majority = replicaCount / 2 + 1;
    int writeQuorum = choices.drawBoolean(0.7) ? majority : choices.drawInt(majority, replicaCount);
    if (writeQuorum < replicaCount && choices.drawBoolean(0.12)) {
      focus = Focus.FLAPPING_LINKS;
    } else if (replicaCount > 2 && choices.drawBoolean(0.15)) {
      focus = Focus.LARGE_FLUSHES;
      // At W = N only pending entries gate a read, so no watermark masks an error in them.
      writeQuorum = choices.drawBoolean(0.7) ? replicaCount : writeQuorum;
    } else {
      focus = Focus.INDEPENDENT_FAULTS;
    }
    scenario = new Scenario(seed, replicaCount, writeQuorum);
  }

  /** Returns the seed's scenario and, if that reconnects rarely, a copy at the usual rate. */
  public static List<Scenario> generateScenarios(long seed) {
    Scenario scenario = generateScenario(seed);
    Scenario copy = generateScenario(seed, /* allowsRareReconnections= */ false);
    return copy.reconnectProbability > scenario.reconnectProbability
        ? List.of(scenario, copy)
        : List.of(scenario);
  }

  public static Scenario generateScenario(long seed) {
    return generateScenario(seed, /* allowsRareReconnections= */ true);
  }

  private static Scenario generateScenario(long seed, boolean allowsRareReconnections) {
    ScenarioGenerator generator = new ScenarioGenerator(seed);
    generator.drawReplicaSettings();
    generator.drawClocks();
    generator.drawGeometry();
    generator.drawNetwork();
    generator.drawMachines();
    generator.drawClients();
    generator.drawFaultsAndTraffic();
    generator.drawIdlePolicy();

    generator.scenario.cachedCallsPerSecond = generator.choices.drawOneOf(0, 0, 0, 150, 400);
    if (generator.choices.drawBoolean(READ_REPLICA_PROBABILITY)) {
      new ReadReplicaGenerator(generator.choices, generator.scenario).addReadReplicas();
    }
    if (generator.choices.drawBoolean(PURGE_PROBABILITY)) {
      new PurgeGenerator(generator.choices, generator.scenario).addPurges();
    }
    if (generator.choices.drawBoolean(MOVE_PROBABILITY)) {
      new MoveGenerator(generator.choices, generator.scenario).addMoves();
    }
    if (generator.scenario.replicaCount > 2
        && generator.choices.drawBoolean(CLOCK_PATTERN_PROBABILITY)) {
      new TargetedPatterns(generator.choices, generator.scenario).addClockPattern();
    }
    if (generator.hasCatalog && generator.choices.drawBoolean(0.5) && allowsRareReconnections) {
      // At these read rates, the usual probability replaces a connection every few round trips, and
      // few reads are estimated.
      generator.scenario.reconnectProbability /= 100;
    }
    if (generator.scenario.replicaCount > 1
        && generator.choices.drawBoolean(CLOCK_PATTERN_PROBABILITY)) {
      new TargetedPatterns(generator.choices, generator.scenario).addClockSequence();
      generator.scenario.rewritesUnknownWrites = true;
      generator.scenario.quorumScanProbability = 0.2;
    }
    generator.scenario.fallbackProbability = seed % 3 == 0 ? 0.3 : 0;
    generator.scenario.sendsTokenlessReads =
        !generator.hasCatalog && generator.choices.drawBoolean(TOKENLESS_READ_PROBABILITY);
    if (generator.choices.drawBoolean(BUSY_PROBABILITY)) {
      generator.scenario.busyReadsPerSecond = generator.choices.drawLogUniform(10, 1000);
    }
    generator.scenario.hidesSuspends = generator.choices.drawBoolean(0.75);
    if (generator.choices.drawBoolean(CONDITIONAL_WRITE_PROBABILITY)) {
      generator.scenario.conditionalKeyCount = CONDITIONAL_KEY_COUNT;
      generator.scenario.keyCount += CONDITIONAL_KEY_COUNT;
    }
    if (generator.choices.drawBoolean(UPDATE_PROBABILITY)) {
      generator.drawUpdates();
      generator.scenario.expiringKeyCount = generator.choices.drawInt(0, 12);
      generator.scenario.delaysRestarts = generator.scenario.expiringKeyCount % 2 == 1;
    }
    generator.scenario.stepsWallClockAfterSuspends = generator.choices.drawBoolean(0.5);
    generator.scenario.drawUpgrade(generator.choices);
    return generator.scenario;
  }

  private void drawUpdates() {
    scenario.updateTraffic =
        new UpdateTraffic(
            choices.drawInt(1, 12),
            choices.drawOneOf(30, 100, 250),
            choices.drawOneOf(0, 0.05, 0.2, 0.5));
    if (scenario.replicaCount > 2
        && !hasCatalog
        && choices.drawBoolean(COMPETING_SEQUENCER_PROBABILITY)) {
      new FaultGenerator(choices, scenario).addCompetingSequencers(COMPETING_SEQUENCER_END_NANOS);
      scenario.faults.sort(Comparator.comparingLong(Fault::startNanos));
      scenario.trafficPhases.add(
          new TrafficPhase(0, computeTrafficEndNanos(), 10, 10, 0, /* keyCount= */ 1, 0, 0, 0));
    }
  }

  private void drawReplicaSettings() {
    scenario.shardCount =
        choices.drawBoolean(0.2) ? 1 : (int) choices.drawLogUniform(1, MAX_SHARD_COUNT + 1);
    if (focus != Focus.INDEPENDENT_FAULTS && choices.drawBoolean(0.6)) {
      return; // Independent draws would almost never give the product's defaults.
    }
    scenario.ackHold = choices.drawElement(List.of(AckHold.values()));
    scenario.readFanOut = choices.drawBoolean(0.2) ? ReadFanOut.EAGER : ReadFanOut.LAZY;
    scenario.clockErrorNanos = (long) (choices.drawOneOf(0.5, 2, 2, 2, 5) * MILLISECOND);
    scenario.heartbeatNanos = (long) (choices.drawOneOf(2, 5, 10, 10, 20) * MILLISECOND);
    scenario.holdMarginNanos = (long) (choices.drawOneOf(0, 2, 2, 20, 200) * MILLISECOND);
    scenario.maxHoldNanos = (long) (choices.drawOneOf(20, 400, 400) * MILLISECOND);
    scenario.maxEstimateGapNanos = (long) (choices.drawOneOf(0, 32, 128, 128, 128) * MILLISECOND);
    if (choices.drawBoolean(0.4)) {
      scenario.streamBufferBytes = (int) choices.drawLogUniform(64 << 10, 1 << 20);
    }
  }

  /** With a delay of a millisecond, a shard is idle between most requests of a light load. */
  private void drawIdlePolicy() {
    if (choices.drawBoolean(0.4)) {
      scenario.idlePolicy =
          new IdlePolicy(
              choices.drawLogUniform(100 * MICROSECOND, 20 * MILLISECOND),
              (long) (choices.drawOneOf(25, 40) * MILLISECOND));
    }
  }

  private void drawClocks() {
    scenario.timingModel =
        choices.drawBoolean(0.2)
            ? TimingModel.UNCONSTRAINED
            : choices.drawElement(
                List.of(TimingModel.SYNCHRONIZED_WALL_CLOCKS, TimingModel.SYMMETRIC_LINKS));
    long halfErrorNanos = scenario.clockErrorNanos / 2;
    for (int index = 0; index < scenario.replicaCount; index++) {
      scenario.wallSkewNanos[index] =
          scenario.timingModel.allowsWallClockSkew() && choices.drawBoolean(0.5)
              ? choices.drawSigned(MILLISECOND, 100 * SECOND)
              : Math.clamp(
                  choices.drawLong(-2 * halfErrorNanos, 2 * halfErrorNanos),
                  -halfErrorNanos,
                  halfErrorNanos);
    }
  }

  private void drawGeometry() {
    int replicaCount = scenario.replicaCount;
    double[] roundTripsMillis = new double[replicaCount * (replicaCount - 1) / 2];
    long maxMicros = (long) choices.drawOneOf(2_000, 30_000, 100_000, 100_000, 240_000);
    for (int index = 0; index < roundTripsMillis.length; index++) {
      roundTripsMillis[index] = choices.drawLogUniform(maxMicros / 30, maxMicros) / 1000.0;
    }
    boolean usesNamedGeometry = replicaCount == 3 && choices.drawBoolean(0.5);
    scenario.setRoundTripsMillis(
        usesNamedGeometry ? choices.drawElement(NAMED_ROUND_TRIPS_MILLIS) : roundTripsMillis);
    boolean isAsymmetric = scenario.timingModel.allowsAsymmetricLinks() && choices.drawBoolean(0.6);
    for (int index = 1; index < replicaCount; index++) {
      for (int otherIndex = 0; otherIndex < index; otherIndex++) {
        long maxShiftNanos = scenario.delayNanos[index][otherIndex] * 9 / 10;
        if (!isAsymmetric) {
          maxShiftNanos = Math.min(maxShiftNanos, scenario.clockErrorNanos / 4);
        }
        long shiftNanos = choices.drawLong(-maxShiftNanos, maxShiftNanos);
        scenario.delayNanos[index][otherIndex] += shiftNanos;
        scenario.delayNanos[otherIndex][index] -= shiftNanos;
      }
    }
  }

  private void drawNetwork() {
    boolean isErratic = scenario.timingModel.allowsAsymmetricLinks();
    long maxJitterNanos = isErratic ? 10 * MILLISECOND : scenario.clockErrorNanos / 2;
    scenario.networkProfile =
        new NetworkProfile(
            choices.drawLogUniform(10 * MICROSECOND, maxJitterNanos),
            choices.drawOneOf(0, 0, 0.001, 0.01, 0.03),
            (long) (choices.drawOneOf(0, 0, 2, 10) * MILLISECOND),
            choices.drawOneOf(0, 0, 0.01, 0.1),
            isErratic ? choices.drawOneOf(0, 0.01, 0.1) : 0,
            choices.drawLogUniform(MILLISECOND, 3 * SECOND));
    scenario.socketBufferPacketCount = (int) choices.drawLogUniform(32, 8192);
  }

  private void drawMachines() {
    scenario.storageProfile =
        new StorageProfile(
            choices.drawLogUniform(100 * MICROSECOND, 20 * MILLISECOND),
            choices.drawBoolean(0.7) ? Integer.MAX_VALUE : (int) choices.drawLogUniform(1, 500),
            choices.drawOneOf(0, 0, 0.01, 1));
    scenario.fetchFailureProbability = choices.drawOneOf(0, 0, 0.02, 0.15);
    scenario.meanPointsPerPreemption = (int) choices.drawOneOf(0, 30, 300, 3000);
  }

  private void drawClients() {
    scenario.keyCount = (int) choices.drawLogUniform(2, 2000);
    scenario.longKeys = choices.drawBoolean(0.1);
    scenario.maxValueBytes = (int) choices.drawOneOf(300, 300, 300, 3000, 12_000);
    scenario.deleteProbability = choices.drawOneOf(0, 0.05, 0.4);
    scenario.confidences =
        choices.drawBoolean(0.7) ? CONFIDENCES : List.of(choices.drawElement(CONFIDENCES), 1.0);
    scenario.quorumReadProbability = choices.drawOneOf(0.01, 0.05, 0.3);
    scenario.remoteRequestProbability = choices.drawOneOf(0, 0.02, 0.3);
    scenario.sessionHopProbability = choices.drawOneOf(0.02, 0.2, 0.5);
    scenario.clientsSendClock = choices.drawBoolean(0.8);
    scenario.stalledWriteProbability = choices.drawOneOf(0, 0.05, 0.3);
  }

  private void drawFaultsAndTraffic() {
    FaultGenerator faultGenerator = new FaultGenerator(choices, scenario);
    if (focus == Focus.INDEPENDENT_FAULTS || choices.drawBoolean(0.25)) {
      faultGenerator.addFaults();
    }
    BurstPatterns burstPatterns = new BurstPatterns(choices, scenario, faultGenerator);
    switch (focus) {
      case INDEPENDENT_FAULTS -> drawTraffic();
      case FLAPPING_LINKS -> drawCalibrationAndBursts(burstPatterns);
      case LARGE_FLUSHES -> drawLargeFlushes(burstPatterns);
    }
    scenario.faults.sort(Comparator.comparingLong(Fault::startNanos));
  }

  private long computeTrafficEndNanos() {
    return Math.max(SECOND, scenario.getFaultsEndNanos()) + TRAFFIC_TAIL_NANOS;
  }

  /**
   * Draws reads of cold keys until the estimator is calibrated for one p, which takes a multiple of
   * 1 / (1-p) reads per node, and then bursts that this history does not predict.
   */
  private void drawCalibrationAndBursts(BurstPatterns burstPatterns) {
    double confidence = choices.drawBoolean(0.1) ? 0.999 : choices.drawOneOf(0.9, 0.99, 0.99);
    configureCatalog(BurstPatterns.MAX_BURST_KEY_COUNT + (int) (10 / (1 - confidence)));
    scenario.confidences = List.of(confidence);
    long endNanos = choices.drawLong(2 * SECOND, 3 * SECOND);
    double readCount = scenario.replicaCount * choices.drawInt(100, 200) / (1 - confidence);
    scenario.trafficPhases.add(
        new TrafficPhase(endNanos - SECOND, endNanos, readCount, 0, 0, scenario.keyCount, 0, 0, 0));
    burstPatterns.addBurstsBehindFlappingLinks(endNanos, confidence);
    addTrafficBesideBursts();
  }

  private void drawLargeFlushes(BurstPatterns burstPatterns) {
    configureCatalog(BurstPatterns.MAX_BURST_KEY_COUNT);
    scenario.maxValueBytes = (int) choices.drawOneOf(300, 1000, 3000);
    burstPatterns.addLargeFlushes(choices.drawLong(SECOND, 2 * SECOND));
    addTrafficBesideBursts();
  }

  private void addTrafficBesideBursts() {
    addUniformPhase(
        computeTrafficEndNanos(),
        (int) choices.drawLogUniform(300, 1500),
        (int) choices.drawLogUniform(1, 100));
  }

  private void drawTraffic() {
    long endNanos = computeTrafficEndNanos();
    if (choices.drawBoolean(HIGH_LOAD_PROBABILITY)) {
      drawHighLoadTraffic(endNanos);
      return;
    }
    addUniformPhase(
        endNanos, (int) choices.drawLogUniform(100, 1500), (int) choices.drawLogUniform(10, 300));
    if (choices.drawBoolean(0.2)) {
      addBurst(endNanos, (int) choices.drawLogUniform(200, 3000));
    }
  }

  /** Sets up many small rows that fit in the cache, and clients that mostly read them locally. */
  private void configureCatalog(int keyCount) {
    scenario.keyCount = keyCount;
    scenario.longKeys = false;
    scenario.maxValueBytes = 300;
    scenario.streamBufferBytes = Math.max(scenario.streamBufferBytes, 1 << 20);
    scenario.storageProfile =
        new StorageProfile(
            scenario.storageProfile.flushNanos(),
            Integer.MAX_VALUE,
            scenario.storageProfile.truncateProbability());
    scenario.meanPointsPerPreemption *= 100;
    scenario.quorumReadProbability = 0.002;
    scenario.remoteRequestProbability = choices.drawOneOf(0, 0.002);
    scenario.sessionHopProbability = 0.001;
    hasCatalog = true;
  }

  /** Draws the traffic of a catalog, under which the estimator has enough evidence to answer. */
  private void drawHighLoadTraffic(long endNanos) {
    configureCatalog((int) choices.drawLogUniform(10_000, 30_000));
    scenario.confidences =
        choices.drawBoolean(0.5) ? CONFIDENCES : List.of(choices.drawOneOf(0.9, 0.99, 0.999));
    double readsPerSecond = choices.drawInt(170_000, 260_000) * (double) SECOND / endNanos;
    addUniformPhase(
        endNanos, readsPerSecond, readsPerSecond * choices.drawOneOf(0.001, 0.01, 0.03));
    if (choices.drawBoolean(0.6)) {
      addBurst(endNanos, (int) choices.drawLogUniform(1000, 5000));
    }
  }

  /** Adds traffic that stays the same for the whole run. */
  private void addUniformPhase(long endNanos, double readsPerSecond, double writesPerSecond) {
    scenario.trafficPhases.add(
        new TrafficPhase(
            0,
            endNanos,
            readsPerSecond,
            writesPerSecond,
            0,
            scenario.keyCount,
            choices.drawOneOf(0, 0.99, 0.99),
            choices.drawOneOf(0, 0.6, 0.99),
            Math.min(choices.drawOneOf(0.1, 1, 1), 300 / writesPerSecond)));
  }

  /** Adds a flash sale on one key, or a bulk write of all keys. */
  private void addBurst(long trafficEndNanos, double writesPerSecond) {
    long durationNanos = choices.drawLogUniform(20 * MILLISECOND, 500 * MILLISECOND);
    long startNanos = choices.drawLong(0, trafficEndNanos - durationNanos);
    long endNanos = startNanos + durationNanos;
    int keyIndex = choices.drawBoolean(0.5) ? 0 : scenario.keyCount - 1;
    double readsPerSecond = scenario.trafficPhases.getFirst().readsPerSecond() / 4;
    scenario.trafficPhases.add(
        choices.drawBoolean(0.7)
            ? TrafficPhase.createFlashSale(
                startNanos, endNanos, keyIndex, readsPerSecond, writesPerSecond)
            : new TrafficPhase(
                startNanos, endNanos, 0, writesPerSecond, 0, scenario.keyCount, 0, 0, 0.02));
  }
}
