package dev.currant.simulation.scenario;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Draws the faults of a scenario. Each seed enables only some kinds, so that rare combinations are
 * not drowned by the other kinds, and ties many faults to the start or the end of an earlier one,
 * so that they overlap or hit a recovery.
 */
final class FaultGenerator {
  private static final long EARLIEST_START_NANOS = 100 * MILLISECOND;
  private static final long LATEST_INDEPENDENT_START_NANOS = 3 * SECOND;
  private static final int MAX_FAULT_COUNT = 14;

  /** The default limit of chrony. */
  static final long MAX_SLEW_PPM = 83_333;

  private static final double PATTERN_PROBABILITY = 0.4;

  /** A targeted pattern comes on top of the independent faults, and replaces none. */
  private static final double TARGETED_PATTERN_PROBABILITY = 0.4;

  private static final List<FaultKind> LINK_FAULT_KINDS =
      List.of(FaultKind.LINK_CUT, FaultKind.ONE_WAY_CUT, FaultKind.SLOW_LINK);
  private static final List<FaultKind> RESTART_KINDS =
      List.of(FaultKind.CRASH, FaultKind.CRASH, FaultKind.EMPTY_DISK, FaultKind.OLD_DISK);

  private final RandomChoices choices;
  private final Scenario scenario;

  FaultGenerator(RandomChoices choices, Scenario scenario) {
    this.choices = choices;
    this.scenario = scenario;
  }

  void addFaults() {
    List<FaultKind> kinds = drawEnabledKinds();
    if (scenario.replicaCount > 2 && choices.drawBoolean(PATTERN_PROBABILITY)) {
      if (choices.drawBoolean(0.5)) {
        addQuickRestartsBesideDegradedLinks();
      } else {
        addShiftingPartitions();
      }
      kinds = choices.drawBoolean(0.5) ? List.of() : kinds;
    } else if (scenario.replicaCount > 2 && choices.drawBoolean(TARGETED_PATTERN_PROBABILITY)) {
      new TargetedPatterns(choices, scenario).addPattern();
    }
    int faultCount = kinds.isEmpty() ? 0 : choices.drawInt(0, MAX_FAULT_COUNT);
    for (int count = 0; count < faultCount; count++) {
      scenario.faults.add(drawFault(choices.drawElement(kinds)));
    }
  }

  /**
   * Degrades some links for seconds, and meanwhile restarts nodes faster than their promises and
   * their packets in flight expire.
   */
  private void addQuickRestartsBesideDegradedLinks() {
    long startNanos = choices.drawLong(EARLIEST_START_NANOS, SECOND);
    for (int count = choices.drawInt(1, scenario.replicaCount - 1); count > 0; count--) {
      FaultKind kind = choices.drawElement(LINK_FAULT_KINDS);
      int nodeIndex = choices.drawInt(0, scenario.replicaCount - 1);
      scenario.faults.add(createFault(kind, startNanos, 3 * SECOND, nodeIndex));
    }
    for (int count = choices.drawInt(1, 5); count > 0; count--) {
      addQuickRestart(startNanos + choices.drawLong(SECOND / 2, 3 * SECOND));
    }
  }

  /**
   * Cuts a new random set of links again and again, and restarts a node at most changes, so that
   * successive quorums overlap in little more than a node that lost its disk.
   */
  private void addShiftingPartitions() {
    long startNanos = choices.drawLong(SECOND / 2, SECOND);
    for (int count = choices.drawInt(3, 8); count > 0; count--) {
      long durationNanos = choices.drawLong(50 * MILLISECOND, 600 * MILLISECOND);
      for (int index = 1; index < scenario.replicaCount; index++) {
        for (int peerIndex = 0; peerIndex < index; peerIndex++) {
          if (choices.drawBoolean(0.55)) {
            scenario.faults.add(
                new Fault(FaultKind.LINK_CUT, startNanos, durationNanos, index, peerIndex, 0));
          }
        }
      }
      startNanos += durationNanos;
      if (choices.drawBoolean(0.6)) {
        addQuickRestart(startNanos);
      }
    }
  }

  /**
   * Cuts and delays links for about one round of an update each, so that sequencers compete, and
   * writes, reservations and results arrive late.
   */
  void addCompetingSequencers(long endNanos) {
    List<FaultKind> kinds =
        Stream.of(
                FaultKind.ONE_WAY_CUT,
                FaultKind.ONE_WAY_CUT,
                FaultKind.PARTITION,
                FaultKind.ONE_WAY_SLOW_LINK,
                FaultKind.THROTTLED_DISK)
            .filter(this::isAllowed)
            .toList();
    double restartProbability = choices.drawOneOf(0, 0.05, 0.15);
    long maxIntervalNanos =
        (long) (choices.drawOneOf(1, 2, 4) * SECOND)
            / (scenario.replicaCount * scenario.replicaCount / 2);
    for (long startNanos = SECOND / 2;
        startNanos < endNanos;
        startNanos += choices.drawLong(0, maxIntervalNanos)) {
      long durationNanos =
          Math.min(endNanos - startNanos, choices.drawLong(50 * MILLISECOND, 800 * MILLISECOND));
      scenario.faults.add(
          createFault(
              choices.drawElement(kinds),
              startNanos,
              durationNanos,
              choices.drawInt(0, scenario.replicaCount - 1)));
      if (choices.drawBoolean(restartProbability)) {
        addQuickRestart(startNanos + durationNanos / 2);
      }
    }
  }

  private void addQuickRestart(long startNanos) {
    int nodeIndex = choices.drawInt(0, scenario.replicaCount - 1);
    scenario.faults.add(
        createFault(choices.drawElement(RESTART_KINDS), startNanos, MILLISECOND, nodeIndex));
  }

  List<FaultKind> drawEnabledKinds() {
    double probability = choices.drawOneOf(0.15, 0.3, 0.6, 1);
    List<FaultKind> kinds = new ArrayList<>();
    for (FaultKind kind : FaultKind.values()) {
      if (isAllowed(kind) && choices.drawBoolean(probability)) {
        kinds.add(kind);
      }
    }
    return kinds;
  }

  boolean isAllowed(FaultKind kind) {
    boolean hasPeers = scenario.replicaCount > 1;
    return switch (kind) {
      case WALL_CLOCK_STEP, CLOCK_SLEW -> scenario.timingModel.allowsWallClockSkew();
      case ONE_WAY_SLOW_LINK -> hasPeers && scenario.timingModel.allowsAsymmetricLinks();
      case EMPTY_DISK, OLD_DISK, ONE_WAY_CUT, LINK_CUT, PARTITION, HEAVY_LOSS, SLOW_LINK ->
          hasPeers;
      case UNLISTED_READ_REPLICA -> false;
      default -> true;
    };
  }

  private Fault drawFault(FaultKind kind) {
    int replicaCount = scenario.replicaCount;
    int nodeIndex = choices.drawInt(0, replicaCount - 1);
    long startNanos = choices.drawLong(EARLIEST_START_NANOS, LATEST_INDEPENDENT_START_NANOS);
    if (!scenario.faults.isEmpty() && choices.drawBoolean(0.6)) {
      Fault earlierFault = choices.drawElement(scenario.faults);
      startNanos =
          choices.drawBoolean(0.6) ? earlierFault.getEndNanos() : earlierFault.startNanos();
      startNanos += choices.drawLogUniform(MILLISECOND, 700 * MILLISECOND);
      nodeIndex = choices.drawBoolean(0.3) ? earlierFault.nodeIndex() : nodeIndex;
    }
    return createFault(kind, startNanos, drawDurationNanos(), nodeIndex);
  }

  Fault createFault(FaultKind kind, long startNanos, long durationNanos, int nodeIndex) {
    int replicaCount = scenario.replicaCount;
    int peerIndex = (nodeIndex + choices.drawInt(1, Math.max(1, replicaCount - 1))) % replicaCount;
    return new Fault(kind, startNanos, durationNanos, nodeIndex, peerIndex, drawMagnitude(kind));
  }

  long drawDurationNanos() {
    if (choices.drawBoolean(0.01)) {
      return choices.drawLong(3 * SECOND, 9 * SECOND);
    }
    return choices.drawLogUniform(
        choices.drawBoolean(0.4) ? MILLISECOND : 100 * MILLISECOND, 2 * SECOND);
  }

  long drawMagnitude(FaultKind kind) {
    return switch (kind) {
      case OLD_DISK -> choices.drawLogUniform(5 * MILLISECOND, 2 * SECOND);
      case THROTTLED_DISK -> choices.drawLogUniform(10 * MILLISECOND, SECOND);
      case REPLICA_THREAD_STALLS -> choices.drawLogUniform(10 * MILLISECOND, 200 * MILLISECOND);
      case WALL_CLOCK_STEP -> choices.drawSigned(MILLISECOND, 100 * SECOND);
      case CLOCK_SLEW -> choices.drawSigned(100, MAX_SLEW_PPM);
      case PARTITION -> choices.drawInt(1, (1 << scenario.replicaCount) - 2);
      case HEAVY_LOSS -> choices.drawInt(100, 900);
      case SLOW_LINK, ONE_WAY_SLOW_LINK -> choices.drawLogUniform(MILLISECOND, 500 * MILLISECOND);
      default -> 0;
    };
  }
}
