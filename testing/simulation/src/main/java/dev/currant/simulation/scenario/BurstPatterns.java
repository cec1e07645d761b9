package dev.currant.simulation.scenario;

import static dev.currant.simulation.runtime.Durations.MICROSECOND;
import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Draws write bursts, each aligned with faults of the node at which most of its readers are. */
final class BurstPatterns {
  static final int MAX_BURST_KEY_COUNT = 2000;

  private static final List<FaultKind> OUTAGE_KINDS =
      List.of(
          FaultKind.ONE_WAY_CUT,
          FaultKind.ONE_WAY_CUT,
          FaultKind.LINK_CUT,
          FaultKind.HEAVY_LOSS,
          FaultKind.SLOW_LINK);

  private final RandomChoices choices;
  private final Scenario scenario;
  private final FaultGenerator faultGenerator;
  private final int allNodesMask;

  BurstPatterns(RandomChoices choices, Scenario scenario, FaultGenerator faultGenerator) {
    this.choices = choices;
    this.scenario = scenario;
    this.faultGenerator = faultGenerator;
    this.allNodesMask = (1 << scenario.replicaCount) - 1;
  }

  /**
   * Lets the links into a node flap, and starts a burst about when the last outage starts, so that
   * the node sees little or nothing of it before its readers arrive.
   */
  void addBurstsBehindFlappingLinks(long startNanos, double confidence) {
    long timeNanos = startNanos;
    for (int count = choices.drawInt(1, 3); count > 0; count--) {
      int nodeIndex = choices.drawBoolean(0.6) ? findFarthestNode() : drawNode();
      timeNanos = addFlappingLinks(nodeIndex, timeNanos);
      int writerMask = choices.drawInt(1, allNodesMask) & ~(1 << nodeIndex);
      addBurst(
          timeNanos + choices.drawSigned(100 * MICROSECOND, 50 * MILLISECOND),
          (int) choices.drawLogUniform(200, MAX_BURST_KEY_COUNT),
          writerMask == 0 ? allNodesMask : writerMask,
          nodeIndex,
          confidence);
      timeNanos += choices.drawLong(100 * MILLISECOND, SECOND);
    }
  }

  /**
   * Adds bursts that a node flushes in large batches, because its disk is slow. Its replica thread
   * may stall meanwhile, and one of its links may fail, which keeps the entries pending there.
   */
  void addLargeFlushes(long startNanos) {
    long timeNanos = startNanos;
    for (int count = choices.drawInt(4, 12); count > 0; count--) {
      timeNanos = addLargeFlush(drawNode(), timeNanos) + choices.drawLong(0, 200 * MILLISECOND);
    }
  }

  /** Returns the end of the faults. */
  private long addLargeFlush(int nodeIndex, long startNanos) {
    long flushNanos = choices.drawLogUniform(10 * MILLISECOND, 200 * MILLISECOND);
    long durationNanos = flushNanos + choices.drawLong(50 * MILLISECOND, 300 * MILLISECOND);
    scenario.faults.add(
        new Fault(
            FaultKind.THROTTLED_DISK, startNanos, flushNanos, nodeIndex, nodeIndex, flushNanos));
    for (int count = choices.drawInt(2, 3); count > 0; count--) {
      addBurst(
          startNanos + choices.drawLong(0, flushNanos),
          (int) choices.drawLogUniform(50, 700),
          1 << (count == 1 ? nodeIndex : drawNode()),
          nodeIndex,
          1);
    }
    if (choices.drawBoolean(0.9)) {
      long delayNanos = choices.drawBoolean(0.3) ? 0 : flushNanos;
      addFault(
          FaultKind.REPLICA_THREAD_STALLS,
          startNanos + delayNanos,
          durationNanos - delayNanos,
          nodeIndex,
          nodeIndex);
    }
    if (choices.drawBoolean(0.7)) {
      addOutage(nodeIndex, 1 << drawNode(), startNanos, durationNanos);
    }
    return startNanos + durationNanos;
  }

  /** Adds a series of outages of links into a node, and returns the start of the last one. */
  private long addFlappingLinks(int nodeIndex, long startNanos) {
    int peerMask = choices.drawBoolean(0.8) ? allNodesMask : choices.drawInt(1, allNodesMask);
    long maxOutageNanos = (long) (choices.drawOneOf(0.1, 1, 3) * SECOND);
    long timeNanos = startNanos;
    for (int count = choices.drawInt(0, maxOutageNanos < SECOND ? 12 : 2); count > 0; count--) {
      long outageNanos = choices.drawLong(MILLISECOND, maxOutageNanos);
      addOutage(nodeIndex, peerMask, timeNanos, outageNanos);
      timeNanos += outageNanos + choices.drawLong(MILLISECOND, Math.min(maxOutageNanos, SECOND));
    }
    addOutage(nodeIndex, peerMask, timeNanos, choices.drawLong(20 * MILLISECOND, SECOND / 2));
    return timeNanos;
  }

  private void addOutage(int nodeIndex, int peerMask, long startNanos, long durationNanos) {
    FaultKind kind = choices.drawElement(OUTAGE_KINDS);
    for (int peerIndex = 0; peerIndex < scenario.replicaCount; peerIndex++) {
      if (peerIndex != nodeIndex && (peerMask >> peerIndex & 1) != 0) {
        addFault(kind, startNanos, durationNanos, peerIndex, nodeIndex);
      }
    }
  }

  private void addBurst(
      long startNanos, int keyCount, int writerMask, int readerIndex, double confidence) {
    scenario.writeBursts.add(
        new WriteBurst(
            startNanos,
            choices.drawLogUniform(100 * MICROSECOND, 50 * MILLISECOND),
            choices.drawInt(0, scenario.keyCount - keyCount),
            keyCount,
            writerMask,
            choices.drawBoolean(0.8) ? 1 << readerIndex : allNodesMask,
            confidence,
            (int) choices.drawOneOf(1, 1, 1, 3),
            choices.drawLogUniform(100 * MICROSECOND, 50 * MILLISECOND)));
  }

  private void addFault(FaultKind kind, long startNanos, long durationNanos, int from, int to) {
    long magnitude = faultGenerator.drawMagnitude(kind);
    scenario.faults.add(new Fault(kind, startNanos, durationNanos, from, to, magnitude));
  }

  private int drawNode() {
    return choices.drawInt(0, scenario.replicaCount - 1);
  }

  /** The other nodes can acknowledge a write before it reaches this one. */
  private int findFarthestNode() {
    return IntStream.range(0, scenario.replicaCount)
        .boxed()
        .max(Comparator.comparingLong(index -> Arrays.stream(scenario.delayNanos[index]).sum()))
        .orElseThrow();
  }
}
