package dev.currant.simulation.scenario;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;

import dev.currant.core.move.MovePhase;
import dev.currant.simulation.scenario.ServerFault.Kind;
import java.util.List;

/** Draws the faults of a run with servers, as its focus demands. */
final class ServerFaultGenerator {
  static final long FIRST_FAULT_NANOS = SECOND;
  private static final long LAST_FAULT_NANOS = 3 * SECOND;

  private static final List<FaultKind> FAULT_KINDS =
      List.of(
          FaultKind.CRASH,
          FaultKind.SHUTDOWN,
          FaultKind.REBOOT,
          FaultKind.EMPTY_DISK,
          FaultKind.FAILED_FLUSH,
          FaultKind.THROTTLED_DISK,
          FaultKind.OVERLOADED_ROW_STORE,
          FaultKind.FREEZE,
          FaultKind.FREEZE_WITH_STOPPED_CLOCK,
          FaultKind.REPLICA_THREAD_PAUSE,
          FaultKind.ONE_WAY_CUT,
          FaultKind.LINK_CUT,
          FaultKind.PARTITION,
          FaultKind.HEAVY_LOSS,
          FaultKind.SLOW_LINK);
  private static final List<Kind> SERVER_KINDS =
      List.of(
          Kind.IO_THREAD_PAUSE,
          Kind.WORKER_PAUSE,
          Kind.CONNECTION_RESETS,
          Kind.CONNECTION_FLOOD,
          Kind.GRACEFUL_STOP,
          Kind.MEMORY_PRESSURE,
          Kind.REPLACEMENT,
          Kind.FULL_TOPOLOGY_DISK);

  private final RandomChoices choices;
  private final ServerScenario scenario;
  private final Scenario replicas;
  private final FaultGenerator faultGenerator;
  private List<FaultKind> enabledKinds = List.of();

  ServerFaultGenerator(RandomChoices choices, ServerScenario scenario) {
    this.choices = choices;
    this.scenario = scenario;
    this.replicas = scenario.replicas;
    this.faultGenerator = new FaultGenerator(choices, replicas);
  }

  void addFaults() {
    switch (scenario.focus) {
      case INDEPENDENT_FAULTS -> addIndependentFaults();
      case ONE_FAULTY_NODE -> addFaultOfOneNode();
      case TAKEOVERS -> addTakeovers();
      case STOPPED_REGION -> addStopOfRegion();
      case WRONG_WALL_CLOCK -> addWrongWallClock();
      case QUEUED_WRITES -> addCutAndCrashes();
      case DISKS_IN_TURN -> addEmptyDisksInTurn();
      case FORCED_RECOVERY -> addForcedRecovery();
    }
  }

  private void addIndependentFaults() {
    enabledKinds = drawSubset(FAULT_KINDS.stream().filter(faultGenerator::isAllowed).toList());
    List<Kind> serverKinds = drawSubset(SERVER_KINDS);
    int kindCount = enabledKinds.size() + serverKinds.size();
    for (int count = kindCount == 0 ? 0 : choices.drawInt(1, 8); count > 0; count--) {
      int kindIndex = choices.drawInt(0, kindCount - 1);
      if (kindIndex < enabledKinds.size()) {
        addFault(
            drawShardIndex(),
            faultGenerator.createFault(
                enabledKinds.get(kindIndex),
                drawStartNanos(),
                drawDurationNanos(),
                drawNodeIndex()));
      } else {
        scenario.serverFaults.add(
            new ServerFault(
                serverKinds.get(kindIndex - enabledKinds.size()),
                drawStartNanos(),
                drawDurationNanos(),
                drawShardIndex(),
                drawNodeIndex()));
      }
    }
  }

  /** A voter of the source misses the whole handoff. */
  void addOutageAcrossMove(ScheduledMove move) {
    addFault(
        move.move().sourceShard(),
        new Fault(
            choices.drawElement(List.of(FaultKind.CRASH, FaultKind.FREEZE)),
            move.startNanos() - choices.drawLong(0, SECOND / 2),
            3 * SECOND / 2,
            choices.drawInt(0, replicas.replicaCount - 1)));
  }

  /** Ties some of the independent faults to the steps of a move. */
  void addMoveFaults(int epoch) {
    for (int count = enabledKinds.isEmpty() ? 0 : choices.drawInt(0, 3); count > 0; count--) {
      long delayNanos = choices.drawLogUniform(MILLISECOND / 10, 300 * MILLISECOND);
      Fault fault =
          faultGenerator.createFault(
              choices.drawElement(enabledKinds), delayNanos, drawDurationNanos(), drawNodeIndex());
      replicas.moveFaults.add(
          new MoveFault(
              epoch, choices.drawElement(List.of(MovePhase.values())), drawShardIndex(), fault));
    }
  }

  private void addFaultOfOneNode() {
    FaultKind kind =
        choices.drawElement(
            List.of(
                FaultKind.CRASH,
                FaultKind.SHUTDOWN,
                FaultKind.FREEZE,
                FaultKind.THROTTLED_DISK,
                FaultKind.FAILED_FLUSH));
    addFault(
        drawShardIndex(),
        faultGenerator.createFault(
            kind, 2 * SECOND, choices.drawLong(SECOND / 3, 2 * SECOND), drawNodeIndex()));
  }

  /** The first voter or its read replica lags, and the voter seems to be absent now and then. */
  private void addTakeovers() {
    int laggingIndex = choices.drawBoolean(0.7) ? 0 : replicas.replicaCount;
    for (int peerIndex = 1; peerIndex < replicas.replicaCount; peerIndex++) {
      addFault(
          0,
          new Fault(
              FaultKind.SLOW_LINK,
              FIRST_FAULT_NANOS,
              3 * SECOND,
              laggingIndex,
              peerIndex,
              choices.drawLogUniform(5 * MILLISECOND, 80 * MILLISECOND)));
    }
    for (int count = choices.drawInt(0, 2); count > 0; count--) {
      long startNanos = choices.drawLong(2 * SECOND, LAST_FAULT_NANOS);
      if (choices.drawBoolean(0.4)) {
        addFault(0, new Fault(FaultKind.FREEZE, startNanos, drawDurationNanos(), 0));
      } else {
        Kind kind =
            choices.drawElement(
                List.of(
                    Kind.CONNECTION_FLOOD,
                    Kind.GRACEFUL_STOP,
                    Kind.GRACEFUL_STOP,
                    Kind.IO_THREAD_PAUSE));
        scenario.serverFaults.add(new ServerFault(kind, startNanos, drawDurationNanos(), 0, 0));
      }
    }
  }

  /** A hypervisor stops the voters of one region, or one of them, with all their clocks. */
  private void addStopOfRegion() {
    replicas.timingModel = TimingModel.SYMMETRIC_LINKS;
    replicas.hidesSuspends = true;
    Fault stop =
        new Fault(
            FaultKind.FREEZE_WITH_STOPPED_CLOCK,
            2 * SECOND,
            choices.drawLogUniform(100 * MILLISECOND, 2 * SECOND),
            choices.drawInt(0, replicas.replicaCount - 1));
    addFault(0, stop);
    // Packets from the peers would reveal the stop at once.
    addFault(
        0,
        new Fault(
            FaultKind.PARTITION,
            stop.startNanos(),
            stop.durationNanos() + choices.drawLong(0, 100 * MILLISECOND),
            0,
            0,
            1L << stop.nodeIndex()));
    if (scenario.getShardCount() > 1 && choices.drawBoolean(0.6)) {
      addFault(1, stop);
    }
  }

  private void addWrongWallClock() {
    replicas.timingModel = TimingModel.SYMMETRIC_LINKS;
    int nodeIndex = drawNodeIndex();
    addFault(
        drawShardIndex(),
        new Fault(
            FaultKind.WALL_CLOCK_STEP,
            0,
            3 * SECOND,
            nodeIndex,
            nodeIndex,
            choices.drawSigned(2 * SECOND, 100 * SECOND)));
  }

  /** Writes wait in a region that is cut off, while their clients or their forwarder go away. */
  private void addCutAndCrashes() {
    int regionIndex = choices.drawInt(0, replicas.replicaCount - 1);
    for (long startNanos = 3 * SECOND / 2;
        startNanos < LAST_FAULT_NANOS;
        startNanos += SECOND / 2) {
      long durationNanos = choices.drawLong(100 * MILLISECOND, 400 * MILLISECOND);
      addFault(
          0, new Fault(FaultKind.PARTITION, startNanos, durationNanos, 0, 0, 1L << regionIndex));
      if (choices.drawBoolean(0.4)) {
        addFault(
            drawShardIndex(),
            new Fault(FaultKind.CRASH, startNanos + durationNanos / 2, MILLISECOND, regionIndex));
      }
    }
  }

  private void addEmptyDisksInTurn() {
    int shardIndex = drawShardIndex();
    for (int voterIndex = 0; voterIndex < replicas.replicaCount; voterIndex++) {
      long startNanos = (1L + voterIndex) * 3 * SECOND / 2;
      if (choices.drawBoolean(0.5)) {
        addFault(shardIndex, new Fault(FaultKind.EMPTY_DISK, startNanos, MILLISECOND, voterIndex));
      } else {
        scenario.serverFaults.add(
            new ServerFault(Kind.REPLACEMENT, startNanos, MILLISECOND, shardIndex, voterIndex));
      }
    }
  }

  /** One voter is down while another reboots. No disk is lost, so every promise still holds. */
  private void addForcedRecovery() {
    int shardIndex = drawShardIndex();
    int forcedIndex = choices.drawInt(0, replicas.replicaCount - 1);
    int absentIndex =
        (forcedIndex + choices.drawInt(1, replicas.replicaCount - 1)) % replicas.replicaCount;
    long rebootNanos = choices.drawLong(3 * SECOND / 2, 2 * SECOND);
    addFault(shardIndex, new Fault(FaultKind.CRASH, 3 * SECOND / 2, 5 * SECOND, absentIndex));
    addFault(shardIndex, new Fault(FaultKind.REBOOT, rebootNanos, MILLISECOND, forcedIndex));
    scenario.serverFaults.add(
        new ServerFault(
            Kind.FORCED_RECOVERY,
            rebootNanos + choices.drawLong(MILLISECOND, SECOND / 2),
            3 * SECOND,
            shardIndex,
            forcedIndex));
  }

  private void addFault(int shardIndex, Fault fault) {
    (shardIndex == 0 ? replicas.faults : scenario.secondShardFaults).add(fault);
  }

  private int drawShardIndex() {
    return choices.drawInt(0, scenario.getShardCount() - 1);
  }

  /** Prefers the first voter, whose region has the first read replica. */
  private int drawNodeIndex() {
    return choices.drawBoolean(0.25) ? 0 : choices.drawInt(0, replicas.getNodeCount() - 1);
  }

  private long drawStartNanos() {
    return choices.drawLong(FIRST_FAULT_NANOS, LAST_FAULT_NANOS);
  }

  private long drawDurationNanos() {
    return choices.drawLogUniform(
        (choices.drawBoolean(0.3) ? 3 : 100) * MILLISECOND, 3 * SECOND / 2);
  }

  private <T> List<T> drawSubset(List<T> elements) {
    double probability = choices.drawOneOf(0.1, 0.2, 0.5);
    return elements.stream().filter(_ -> choices.drawBoolean(probability)).toList();
  }
}
