package dev.currant.simulation.scenario;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;

import java.util.Comparator;
import java.util.List;

/** Adds read replicas and their faults to a scenario whose voters and traffic are drawn. */
final class ReadReplicaGenerator {
  private static final int MAX_READ_REPLICA_COUNT = 4;
  private static final int MAX_OWN_FAULT_COUNT = 4;
  private static final double READING_REGION_PROBABILITY = 0.5;

  /** Beyond the shorter of the limits on the hold that seeds draw. */
  private static final long MAX_READING_REGION_DELAY_NANOS = 160 * MILLISECOND;

  private final RandomChoices choices;
  private final Scenario scenario;
  private final FaultGenerator faultGenerator;
  private final List<Fault> voterFaults;
  private final long latestStartNanos;

  ReadReplicaGenerator(RandomChoices choices, Scenario scenario) {
    this.choices = choices;
    this.scenario = scenario;
    this.faultGenerator = new FaultGenerator(choices, scenario);
    this.voterFaults = List.copyOf(scenario.faults);
    this.latestStartNanos = scenario.getTrafficEndNanos() - SECOND;
  }

  void addReadReplicas() {
    for (int count = choices.drawInt(1, MAX_READ_REPLICA_COUNT); count > 0; count--) {
      addFaults(scenario.addReadReplica(drawVoter()));
    }
    ReadingRegionGenerator.maybeAddRegion(
            scenario, READING_REGION_PROBABILITY, MAX_READING_REGION_DELAY_NANOS)
        .forEach(this::addFaults);
    scenario.findReadingRegion().ifPresent(this::addIsolation);
    scenario.faults.sort(Comparator.comparingLong(Fault::startNanos));
  }

  private void addIsolation(int regionIndex) {
    if (choices.drawBoolean(0.4)) {
      scenario.faults.add(
          new Fault(
              FaultKind.PARTITION,
              drawStartNanos(),
              faultGenerator.drawDurationNanos(),
              0,
              0,
              1L << regionIndex));
    }
  }

  private void addFaults(int nodeIndex) {
    if (choices.drawBoolean(0.6)) {
      boolean followsOwnVoter = choices.drawBoolean(0.5) && !scenario.isInReadingRegion(nodeIndex);
      copyFaults(followsOwnVoter ? scenario.getRegion(nodeIndex) : drawVoter(), nodeIndex);
    }
    if (choices.drawBoolean(0.2)) {
      addLateJoin(nodeIndex);
    }
    if (choices.drawBoolean(0.2)) {
      addRemoval(nodeIndex);
    }
    if (choices.drawBoolean(0.4)) {
      addHiddenVoter(nodeIndex);
    }
    addOwnFaults(nodeIndex);
  }

  /** Gives the read replica the role that a voter has in the patterns of faults. */
  private void copyFaults(int voterIndex, int nodeIndex) {
    for (Fault fault : voterFaults) {
      boolean isSource = fault.nodeIndex() == voterIndex;
      boolean isTarget = fault.peerIndex() == voterIndex && fault.kind().isLinkFault();
      if ((isSource || isTarget)
          && fault.kind() != FaultKind.POWER_LOSS
          && fault.kind() != FaultKind.PARTITION) {
        scenario.faults.add(
            new Fault(
                fault.kind(),
                fault.startNanos(),
                fault.durationNanos(),
                isSource ? nodeIndex : fault.nodeIndex(),
                isTarget ? nodeIndex : fault.peerIndex(),
                fault.magnitude()));
      }
    }
  }

  /** The node starts, and each voter learns of it, in any order. */
  private void addLateJoin(int nodeIndex) {
    long joinNanos = drawStartNanos();
    scenario.faults.add(
        new Fault(FaultKind.CRASH, 0, joinNanos + drawUpdateDelayNanos(), nodeIndex));
    for (int voterIndex = 0; voterIndex < scenario.replicaCount; voterIndex++) {
      scenario.faults.add(
          new Fault(
              FaultKind.UNLISTED_READ_REPLICA,
              0,
              joinNanos + drawUpdateDelayNanos(),
              nodeIndex,
              voterIndex,
              0));
    }
  }

  /**
   * The node keeps running and getting reads after its removal. Later it, or a new node with its
   * id, is added.
   */
  private void addRemoval(int nodeIndex) {
    long startNanos = drawStartNanos();
    long durationNanos = choices.drawLogUniform(10 * MILLISECOND, 2 * SECOND);
    for (int voterIndex = 0; voterIndex < scenario.replicaCount; voterIndex++) {
      scenario.faults.add(
          new Fault(
              FaultKind.UNLISTED_READ_REPLICA,
              startNanos + drawUpdateDelayNanos(),
              durationNanos,
              nodeIndex,
              voterIndex,
              0));
    }
    if (choices.drawBoolean(0.5)) {
      scenario.faults.add(
          new Fault(FaultKind.EMPTY_DISK, startNanos + durationNanos, MILLISECOND, nodeIndex));
    }
  }

  /** One voter's votes count for acknowledgements, while the read replica does not hear them. */
  private void addHiddenVoter(int nodeIndex) {
    long startNanos = drawStartNanos() / 2;
    long durationNanos = choices.drawLong(0, latestStartNanos - startNanos);
    scenario.faults.add(
        new Fault(FaultKind.LINK_CUT, startNanos, durationNanos, nodeIndex, drawVoter(), 0));
    if (choices.drawBoolean(0.5)) {
      addFault(FaultKind.SLOW_LINK, startNanos, durationNanos, nodeIndex);
    }
  }

  private void addOwnFaults(int nodeIndex) {
    List<FaultKind> kinds = faultGenerator.drawEnabledKinds();
    kinds.removeAll(List.of(FaultKind.POWER_LOSS, FaultKind.PARTITION));
    for (int count = kinds.isEmpty() ? 0 : choices.drawInt(0, MAX_OWN_FAULT_COUNT);
        count > 0;
        count--) {
      addFault(
          choices.drawElement(kinds),
          drawStartNanos(),
          faultGenerator.drawDurationNanos(),
          nodeIndex);
    }
  }

  private void addFault(FaultKind kind, long startNanos, long durationNanos, int nodeIndex) {
    int voterIndex = drawVoter();
    boolean reversed = kind.isLinkFault() && choices.drawBoolean(0.5);
    scenario.faults.add(
        new Fault(
            kind,
            startNanos,
            durationNanos,
            reversed ? voterIndex : nodeIndex,
            reversed ? nodeIndex : voterIndex,
            faultGenerator.drawMagnitude(kind)));
  }

  private int drawVoter() {
    return choices.drawInt(0, scenario.replicaCount - 1);
  }

  private long drawStartNanos() {
    return choices.drawLong(100 * MILLISECOND, latestStartNanos);
  }

  private long drawUpdateDelayNanos() {
    return choices.drawLogUniform(MILLISECOND, SECOND / 2);
  }
}
