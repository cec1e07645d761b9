package dev.currant.simulation.scenario;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;

import java.util.ArrayList;
import java.util.List;

/**
 * Draws sequences of four or more faults that independent draws almost never align. Each attacks
 * one argument of the protocol, with random roles and times. Most need three replicas.
 */
final class TargetedPatterns {
  private final RandomChoices choices;
  private final Scenario scenario;

  /** The nodes that have no role in the pattern yet. */
  private final List<Integer> otherIndexes = new ArrayList<>();

  private final long startNanos;
  private final long longestRoundTripNanos;

  TargetedPatterns(RandomChoices choices, Scenario scenario) {
    this.choices = choices;
    this.scenario = scenario;
    long longestNanos = 0;
    for (int index = 0; index < scenario.replicaCount; index++) {
      otherIndexes.add(index);
      for (int peerIndex = 0; peerIndex < index; peerIndex++) {
        longestNanos = Math.max(longestNanos, getRoundTripNanos(index, peerIndex));
      }
    }
    this.longestRoundTripNanos = longestNanos;
    this.startNanos = 6 * longestNanos + choices.drawLong(SECOND, 3 * SECOND / 2);
  }

  void addPattern() {
    switch (choices.drawInt(0, 4)) {
      case 0 -> addWipeHiddenFromCoordinator();
      case 1 -> addHiddenClockStop();
      case 2 -> addRestartsOfOnlyVoter();
      case 3 -> addClockStopBehindStalledStream();
      default -> addWipeOfDonor();
    }
  }

  /** Draws a clock fault that a link fault hides. */
  void addClockPattern() {
    switch (choices.drawInt(0, 3)) {
      case 0 -> addSlewAtStall();
      case 1 -> addSimultaneousStepBeforeStall();
      case 2 -> addSlowLinksFromCoordinator();
      default -> addClockStopBesideOneWayCuts();
    }
  }

  /** Draws clock faults that follow each other, at any members. Two replicas are enough. */
  void addClockSequence() {
    scenario.shortTimeoutProbability = choices.drawOneOf(scenario.shortTimeoutProbability, 0.1);
    if (scenario.timingModel.allowsWallClockSkew() && choices.drawBoolean(0.4)) {
      addRestartsWithWrongClock();
    } else {
      addSuccessiveSuspends();
    }
  }

  /** Equal stops restore the old offsets. A suspended machine may lose its packets. */
  private void addSuccessiveSuspends() {
    long stopNanos = choices.drawLogUniform(10 * MILLISECOND, SECOND);
    long fromNanos = startNanos;
    for (int count = choices.drawInt(1, 3); count > 0; count--) {
      int drawnIndex = choices.drawInt(0, scenario.getNodeCount() - 1);
      boolean stopsRegion = choices.drawBoolean(0.5);
      boolean dropsPackets = choices.drawBoolean(0.5);
      for (int nodeIndex = 0; nodeIndex < scenario.getNodeCount(); nodeIndex++) {
        if (nodeIndex == drawnIndex
            || (stopsRegion && scenario.getRegion(nodeIndex) == scenario.getRegion(drawnIndex))) {
          addSuspend(nodeIndex, fromNanos, stopNanos, dropsPackets);
        }
      }
      fromNanos += choices.drawLong(stopNanos / 2, stopNanos + longestRoundTripNanos);
    }
  }

  private void addSuspend(int stoppedIndex, long fromNanos, long stopNanos, boolean dropsPackets) {
    scenario.faults.add(
        new Fault(FaultKind.FREEZE_WITH_STOPPED_CLOCK, fromNanos, stopNanos, stoppedIndex));
    for (int senderIndex : otherIndexes) {
      if (dropsPackets && senderIndex != scenario.getRegion(stoppedIndex)) {
        long cutNanos = fromNanos - scenario.delayNanos[senderIndex][stoppedIndex];
        addLinkFault(
            FaultKind.ONE_WAY_CUT, senderIndex, stoppedIndex, cutNanos, cutNanos + stopNanos, 0);
      }
    }
  }

  /** A node starts with a wrong wall clock, which is slewed, then stepped back, and it restarts. */
  private void addRestartsWithWrongClock() {
    int nodeIndex = choices.drawInt(0, scenario.getNodeCount() - 1);
    long errorNanos = choices.drawSigned(100 * MILLISECOND, 100 * SECOND);
    long durationNanos = drawRecoveryNanos();
    long partsPerMillion = -Long.signum(errorNanos) * FaultGenerator.MAX_SLEW_PPM;
    scenario.faults.add(
        new Fault(FaultKind.WALL_CLOCK_STEP, startNanos, durationNanos, nodeIndex, 0, errorNanos));
    scenario.faults.add(
        new Fault(FaultKind.CLOCK_SLEW, startNanos, durationNanos, nodeIndex, 0, partsPerMillion));
    List<FaultKind> kinds = List.of(FaultKind.CRASH, FaultKind.REBOOT, FaultKind.EMPTY_DISK);
    addRestart(choices.drawElement(kinds), nodeIndex, startNanos);
    addRestart(choices.drawElement(kinds), nodeIndex, startNanos + durationNanos);
  }

  /**
   * A reader's last packets leave just as its own clock and its peers' begin to slew. Wall clocks
   * that must agree slew together, as they do to smear a leap second.
   */
  private void addSlewAtStall() {
    int readerIndex = drawUnusedNode();
    if (scenario.timingModel.allowsWallClockSkew()) {
      for (int nodeIndex = 0; nodeIndex < scenario.getNodeCount(); nodeIndex++) {
        long partsPerMillion = choices.drawInt(-1, 1) * FaultGenerator.MAX_SLEW_PPM;
        scenario.faults.add(
            new Fault(FaultKind.CLOCK_SLEW, startNanos, SECOND / 4, nodeIndex, 0, partsPerMillion));
      }
    } else {
      long partsPerMillion = choices.drawElement(List.of(-1, 1)) * FaultGenerator.MAX_SLEW_PPM;
      for (int nodeIndex = 0; nodeIndex < scenario.getNodeCount(); nodeIndex++) {
        scenario.faults.add(
            new Fault(FaultKind.CLOCK_SLEW, 0, startNanos + SECOND, nodeIndex, 0, partsPerMillion));
      }
    }
    addStallOfRegion(readerIndex, startNanos + choices.drawLong(0, 20 * MILLISECOND));
  }

  /** The wall clocks agree throughout, as at a leap second. */
  private void addSimultaneousStepBeforeStall() {
    long stepNanos = choices.drawSigned(MILLISECOND, 2 * SECOND);
    for (int nodeIndex = 0; nodeIndex < scenario.getNodeCount(); nodeIndex++) {
      scenario.faults.add(
          new Fault(FaultKind.WALL_CLOCK_STEP, startNanos, SECOND, nodeIndex, 0, stepNanos));
    }
    addStallOfRegion(drawUnusedNode(), startNanos - choices.drawLong(0, longestRoundTripNanos / 4));
  }

  /** The coordinator stamps ahead of its peers' clocks, and many writes time out. */
  private void addSlowLinksFromCoordinator() {
    int coordinatorIndex = drawUnusedNode();
    FaultKind kind =
        scenario.timingModel.allowsAsymmetricLinks()
            ? FaultKind.ONE_WAY_SLOW_LINK
            : FaultKind.SLOW_LINK;
    long delayNanos = choices.drawLogUniform(20 * MILLISECOND, 300 * MILLISECOND);
    for (int peerIndex : otherIndexes) {
      addLinkFault(kind, coordinatorIndex, peerIndex, 0, startNanos + SECOND, delayNanos);
    }
    scenario.shortTimeoutProbability = 0.1;
  }

  private void addClockStopBesideOneWayCuts() {
    int stoppedIndex = drawUnusedNode();
    long stopNanos = choices.drawLogUniform(20 * MILLISECOND, SECOND);
    scenario.faults.add(
        new Fault(FaultKind.FREEZE_WITH_STOPPED_CLOCK, startNanos, stopNanos, stoppedIndex));
    for (int peerIndex : otherIndexes) {
      long endNanos = startNanos + stopNanos + choices.drawLogUniform(MILLISECOND, SECOND);
      addLinkFault(
          FaultKind.ONE_WAY_CUT,
          peerIndex,
          stoppedIndex,
          startNanos - scenario.delayNanos[peerIndex][stoppedIndex],
          endNanos,
          0);
    }
  }

  private void addStallOfRegion(int regionIndex, long fromNanos) {
    for (int receiverIndex = 0; receiverIndex < scenario.getNodeCount(); receiverIndex++) {
      if (scenario.getRegion(receiverIndex) == regionIndex) {
        for (int senderIndex : otherIndexes) {
          addLinkFault(
              FaultKind.ONE_WAY_CUT,
              senderIndex,
              receiverIndex,
              fromNanos,
              fromNanos + SECOND / 4,
              0);
        }
      }
    }
  }

  /** A coordinator keeps the vote of a node that then loses its disk and catches up elsewhere. */
  private void addWipeHiddenFromCoordinator() {
    int coordinatorIndex = drawUnusedNode();
    int wipedIndex = drawUnusedNode();
    long wipeNanos = startNanos + choices.drawLong(100 * MILLISECOND, 700 * MILLISECOND);
    long healNanos = wipeNanos + drawRecoveryNanos();
    long endNanos = healNanos + drawRecoveryNanos();
    if (choices.drawBoolean(0.5)) {
      addRestart(FaultKind.CRASH, wipedIndex, startNanos + MILLISECOND);
    }
    addRestart(FaultKind.EMPTY_DISK, wipedIndex, wipeNanos);
    if (choices.drawBoolean(0.7)) {
      addCut(coordinatorIndex, wipedIndex, wipeNanos, endNanos);
    } else {
      addCut(coordinatorIndex, wipedIndex, wipeNanos, healNanos);
      long durationNanos = endNanos - healNanos;
      scenario.faults.add(
          new Fault(
              FaultKind.THROTTLED_DISK,
              healNanos,
              durationNanos,
              wipedIndex,
              wipedIndex,
              SECOND / 2));
    }
    FaultKind cutKind = choices.drawBoolean(0.5) ? FaultKind.LINK_CUT : FaultKind.ONE_WAY_CUT;
    boolean restartsDonors = choices.drawBoolean(0.5);
    for (int donorIndex : otherIndexes) {
      addLinkFault(cutKind, coordinatorIndex, donorIndex, startNanos, healNanos, 0);
      addCut(wipedIndex, donorIndex, startNanos, wipeNanos);
      addCut(wipedIndex, donorIndex, healNanos - 30 * MILLISECOND, endNanos);
      if (restartsDonors) {
        addRestart(FaultKind.CRASH, donorIndex, healNanos - 25 * MILLISECOND);
      }
    }
  }

  /**
   * A node's clock stops, perhaps after a slew. Each peer stops too, or is silent, restarted or
   * slower when it runs again.
   */
  private void addHiddenClockStop() {
    int stoppedIndex = drawUnusedNode();
    long stopNanos = choices.drawLogUniform(5 * MILLISECOND, SECOND);
    long wakeNanos = startNanos + stopNanos;
    scenario.reconnectProbability = choices.drawOneOf(scenario.reconnectProbability, 0.05, 0);
    if (scenario.timingModel.allowsWallClockSkew() && choices.drawBoolean(0.3)) {
      long slewNanos = choices.drawLong(startNanos / 2, startNanos);
      long partsPerMillion = choices.drawSigned(1_000, FaultGenerator.MAX_SLEW_PPM);
      scenario.faults.add(
          new Fault(FaultKind.CLOCK_SLEW, 0, slewNanos, stoppedIndex, 0, partsPerMillion));
    }
    scenario.faults.add(
        new Fault(FaultKind.FREEZE_WITH_STOPPED_CLOCK, startNanos, stopNanos, stoppedIndex));
    for (int peerIndex : otherIndexes) {
      long endNanos = wakeNanos + choices.drawLogUniform(10 * MILLISECOND, SECOND);
      switch (choices.drawInt(0, 3)) {
        case 0 -> addCut(stoppedIndex, peerIndex, startNanos, endNanos);
        case 1 -> {
          addCut(stoppedIndex, peerIndex, startNanos, wakeNanos);
          addRestart(FaultKind.CRASH, peerIndex, startNanos + MILLISECOND);
        }
        case 2 ->
            scenario.faults.add(
                new Fault(FaultKind.FREEZE_WITH_STOPPED_CLOCK, startNanos, stopNanos, peerIndex));
        default -> {
          long excessNanos = choices.drawLogUniform(MILLISECOND / 10, stopNanos);
          long delayNanos = Math.min(500 * MILLISECOND, stopNanos + excessNanos);
          addLinkFault(
              FaultKind.SLOW_LINK, stoppedIndex, peerIndex, startNanos, endNanos, delayNanos);
        }
      }
    }
  }

  /** A reader applies no new watermark while a peer's clock stops and is measured again. */
  private void addClockStopBehindStalledStream() {
    int readerIndex = drawUnusedNode();
    long stopStartNanos = startNanos + choices.drawLogUniform(10 * MILLISECOND, 300 * MILLISECOND);
    long stopNanos = choices.drawLogUniform(20 * MILLISECOND, 400 * MILLISECOND);
    scenario.faults.add(
        new Fault(
            FaultKind.FREEZE_WITH_STOPPED_CLOCK, stopStartNanos, stopNanos, drawUnusedNode()));
    long stallNanos = stopStartNanos + stopNanos + drawRecoveryNanos() - startNanos;
    scenario.faults.add(
        new Fault(FaultKind.OVERLOADED_ROW_STORE, startNanos, stallNanos, readerIndex));
  }

  /** A reader hears only N-W peers, which restart again and again within their holds. */
  private void addRestartsOfOnlyVoter() {
    int readerIndex = drawUnusedNode();
    int voterIndex = drawUnusedNode();
    for (int count = scenario.replicaCount - scenario.writeQuorum; count > 1; count--) {
      drawUnusedNode();
    }
    long restartNanos = startNanos + 700 * MILLISECOND;
    for (int count = choices.drawInt(2, 4); count > 0; count--) {
      addRestart(FaultKind.CRASH, voterIndex, restartNanos);
      restartNanos += SECOND + drawRecoveryNanos();
    }
    for (int peerIndex : otherIndexes) {
      addCut(readerIndex, peerIndex, startNanos, restartNanos - SECOND);
    }
  }

  /** A donor loses its disk just before a fetch, and few of its successor's datagrams arrive. */
  private void addWipeOfDonor() {
    int recipientIndex = drawUnusedNode();
    int donorIndex = drawUnusedNode();
    long outageNanos = choices.drawLong(100 * MILLISECOND, 700 * MILLISECOND);
    scenario.faults.add(new Fault(FaultKind.CRASH, startNanos, outageNanos, recipientIndex));
    long roundTripNanos = getRoundTripNanos(recipientIndex, donorIndex);
    long wipeNanos =
        startNanos + outageNanos + choices.drawLong(0, 3 * roundTripNanos + 50 * MILLISECOND);
    long endNanos = wipeNanos + drawRecoveryNanos();
    addRestart(FaultKind.EMPTY_DISK, donorIndex, wipeNanos);
    addLinkFault(FaultKind.HEAVY_LOSS, recipientIndex, donorIndex, wipeNanos, endNanos, 900);
    for (int peerIndex : otherIndexes) {
      if (choices.drawBoolean(0.7)) {
        addCut(recipientIndex, peerIndex, startNanos, endNanos);
      }
    }
  }

  private int drawUnusedNode() {
    Integer nodeIndex = choices.drawElement(otherIndexes);
    otherIndexes.removeIf(nodeIndex::equals);
    return nodeIndex;
  }

  private long drawRecoveryNanos() {
    return 4 * longestRoundTripNanos + choices.drawLong(100 * MILLISECOND, 400 * MILLISECOND);
  }

  private long getRoundTripNanos(int nodeIndex, int peerIndex) {
    return scenario.delayNanos[nodeIndex][peerIndex] + scenario.delayNanos[peerIndex][nodeIndex];
  }

  private void addRestart(FaultKind kind, int nodeIndex, long timeNanos) {
    scenario.faults.add(new Fault(kind, timeNanos, MILLISECOND, nodeIndex));
  }

  private void addCut(int nodeIndex, int peerIndex, long fromNanos, long untilNanos) {
    addLinkFault(FaultKind.LINK_CUT, nodeIndex, peerIndex, fromNanos, untilNanos, 0);
  }

  private void addLinkFault(
      FaultKind kind,
      int nodeIndex,
      int peerIndex,
      long fromNanos,
      long untilNanos,
      long magnitude) {
    scenario.faults.add(
        new Fault(kind, fromNanos, untilNanos - fromNanos, nodeIndex, peerIndex, magnitude));
  }
}
