package dev.currant.simulation.scenario;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;

import dev.currant.core.move.MovePhase;
import dev.currant.core.move.SlotMove;
import dev.currant.protocol.Slots;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Adds a second shard, moves of slots to it and back, and faults at the steps of those moves. */
final class MoveGenerator {
  private static final int MAX_MOVE_COUNT = 4;
  private static final int SLOT_GROUP_COUNT = 8;
  private static final long TRAFFIC_PER_MOVE_NANOS = 2 * SECOND;
  private static final List<MovePhase> PHASES = List.of(MovePhase.values());

  private final RandomChoices choices;
  private final Scenario scenario;
  private final FaultGenerator faultGenerator;
  private final int[] ownerByGroup = new int[SLOT_GROUP_COUNT];

  MoveGenerator(RandomChoices choices, Scenario scenario) {
    this.choices = choices;
    this.scenario = scenario;
    this.faultGenerator = new FaultGenerator(choices, scenario);
  }

  void addMoves() {
    long startNanos = choices.drawLong(0, Math.min(3 * SECOND, scenario.getTrafficEndNanos()));
    List<FaultKind> kinds = faultGenerator.drawEnabledKinds();
    int moveCount = choices.drawInt(1, MAX_MOVE_COUNT);
    for (int epoch = 1; epoch <= moveCount; epoch++) {
      scenario.moves.add(new ScheduledMove(startNanos, drawMove(epoch)));
      for (int count = kinds.isEmpty() ? 0 : choices.drawInt(0, 6); count > 0; count--) {
        addFault(epoch, choices.drawElement(kinds), faultGenerator.drawDurationNanos());
      }
      if (scenario.replicaCount > 2 && choices.drawBoolean(0.3)) {
        addShiftingPartitions(epoch);
      }
    }
    if (choices.drawBoolean(0.3)) {
      FaultKind kind = choices.drawElement(List.of(FaultKind.CRASH, FaultKind.FREEZE));
      addFault(1, kind, choices.drawLong(SECOND, moveCount * TRAFFIC_PER_MOVE_NANOS));
    }
    addTraffic(startNanos + (moveCount + 1) * TRAFFIC_PER_MOVE_NANOS);
  }

  /** Gives shard 1 the upper half of the slots before the first move. */
  void splitSlotsEvenly() {
    Arrays.fill(ownerByGroup, SLOT_GROUP_COUNT / 2, SLOT_GROUP_COUNT, 1);
  }

  SlotMove drawMove(int epoch) {
    int firstGroup = choices.drawInt(0, SLOT_GROUP_COUNT - 1);
    int sourceShard = ownerByGroup[firstGroup];
    double groupProbability = choices.drawOneOf(0.3, 0.7, 1);
    int groupSlotCount = Slots.SLOT_COUNT / SLOT_GROUP_COUNT;
    BitSet slots = new BitSet();
    for (int group = 0; group < SLOT_GROUP_COUNT; group++) {
      if (ownerByGroup[group] == sourceShard
          && (group == firstGroup || choices.drawBoolean(groupProbability))) {
        ownerByGroup[group] = 1 - sourceShard;
        slots.set(group * groupSlotCount, (group + 1) * groupSlotCount);
      }
    }
    return new SlotMove(epoch, sourceShard, 1 - sourceShard, slots);
  }

  private void addFault(int epoch, FaultKind kind, long durationNanos) {
    int nodeIndex = choices.drawInt(0, scenario.getNodeCount() - 1);
    Fault fault = faultGenerator.createFault(kind, drawDelayNanos(), durationNanos, nodeIndex);
    scenario.moveFaults.add(
        new MoveFault(epoch, choices.drawElement(PHASES), choices.drawInt(0, 1), fault));
  }

  /** Isolates one region after another, so that several voters each take part of a handoff. */
  private void addShiftingPartitions(int epoch) {
    MovePhase phase = choices.drawElement(PHASES);
    long startNanos = drawDelayNanos();
    for (int count = choices.drawInt(1, 4); count > 0; count--) {
      long durationNanos = choices.drawLogUniform(50 * MILLISECOND, 3 * SECOND / 2);
      long regionMask = 1L << choices.drawInt(0, scenario.replicaCount - 1);
      Fault fault = new Fault(FaultKind.PARTITION, startNanos, durationNanos, 0, 0, regionMask);
      scenario.moveFaults.add(new MoveFault(epoch, phase, 0, fault));
      startNanos += durationNanos;
    }
  }

  private long drawDelayNanos() {
    return choices.drawLogUniform(MILLISECOND / 10, 300 * MILLISECOND);
  }

  /** Few keys, so that each step of a move meets their reads and writes. */
  private void addTraffic(long endNanos) {
    scenario.trafficPhases.add(
        new TrafficPhase(
            0,
            endNanos,
            (int) choices.drawLogUniform(100, 800),
            (int) choices.drawLogUniform(20, 200),
            0,
            Math.min(scenario.keyCount, (int) choices.drawLogUniform(4, 200)),
            0.6,
            0.6,
            0.5));
  }
}
