package dev.currant.simulation.scenario;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Defines a run in which clients reach the replicas through the real servers. */
public final class ServerScenario {
  /** How shard 1 comes to be. */
  public enum Layout {
    ONE_SHARD,

    /** Each shard starts with half of the slots. */
    TWO_SHARDS,

    /** The first step of a reshard adds shard 1, without slots. The moves' epochs start at 2. */
    ADDED_SHARD
  }

  /** What the faults are built around. {@link ServerFaultGenerator} describes each. */
  public enum Focus {
    INDEPENDENT_FAULTS,
    ONE_FAULTY_NODE,
    TAKEOVERS,
    STOPPED_REGION,
    WRONG_WALL_CLOCK,
    QUEUED_WRITES,
    DISKS_IN_TURN,
    FORCED_RECOVERY
  }

  /** The replicas, their links and moves, and the faults of shard 0. Its traffic is unused. */
  public final Scenario replicas;

  public Focus focus = Focus.INDEPENDENT_FAULTS;
  public Layout layout = Layout.TWO_SHARDS;
  public final List<Fault> secondShardFaults = new ArrayList<>();
  public final List<ServerFault> serverFaults = new ArrayList<>();

  /** With independent faults, the share of crashes after which no connection is closed. */
  public double silentCrashProbability = 0.3;

  public int ioThreadCount = 2;
  public boolean holdsTokenlessReads = true;
  public int clientMemoryMb = 1024;
  public int tcpWindowBytes = 1 << 20;
  public int maxSegmentBytes = 64 << 10;

  /** In each shard, the operator does not reach the node with this index; -1 for none. */
  public int omittedNodeIndex = -1;

  public long trafficEndNanos;
  public int clientCount = 8;

  /** The mean time between the pipelines of one client. */
  public long pipelineIntervalNanos = 50 * MILLISECOND;

  public int maxPipelineLength = 8;

  /** No client sends in this interval, so that forwarding links become idle. */
  public long idleStartNanos;

  public long idleEndNanos;

  public ServerScenario(Scenario replicas) {
    this.replicas = replicas;
  }

  public int getShardCount() {
    return layout == Layout.ONE_SHARD ? 1 : 2;
  }

  /** Returns {@code timeNanos}, or as long after the idle interval as it is after its start. */
  public long skipIdleInterval(long timeNanos) {
    return timeNanos >= idleStartNanos && timeNanos < idleEndNanos
        ? timeNanos + idleEndNanos - idleStartNanos
        : timeNanos;
  }

  /** Returns the faults of all shards. The times of those tied to a move are relative. */
  public Stream<Fault> streamReplicaFaults() {
    return Stream.of(
            replicas.faults,
            secondShardFaults,
            replicas.moveFaults.stream().map(MoveFault::fault).toList())
        .flatMap(List::stream);
  }

  public long getFaultsEndNanos() {
    return LongStream.concat(
            Stream.concat(replicas.faults.stream(), secondShardFaults.stream())
                .mapToLong(Fault::getEndNanos),
            serverFaults.stream().mapToLong(ServerFault::getEndNanos))
        .max()
        .orElse(0);
  }

  public boolean hasFault(FaultKind... kinds) {
    return streamReplicaFaults().map(Fault::kind).anyMatch(List.of(kinds)::contains);
  }

  public boolean hasFault(ServerFault.Kind kind) {
    return serverFaults.stream().anyMatch(fault -> fault.kind() == kind);
  }

  public boolean mayExpireCursors() {
    return replicas.purgesTombstones()
        || replicas.storageProfile.truncateProbability() > 0
        || focus == Focus.FORCED_RECOVERY;
  }

  public boolean pausesIoThreads() {
    return hasFault(FaultKind.FREEZE, FaultKind.FREEZE_WITH_STOPPED_CLOCK)
        || hasFault(ServerFault.Kind.IO_THREAD_PAUSE);
  }

  /** Returns the settings as text, a few to a line. */
  public List<String> describeScenario() {
    List<String> lines = new ArrayList<>(replicas.describeScenario());
    lines.add(
        "%s, %s, ioThreadCount=%d, holdsTokenlessReads=%b, clientMemoryMb=%d, tcpWindowBytes=%d, maxSegmentBytes=%d"
            .formatted(
                focus,
                layout,
                ioThreadCount,
                holdsTokenlessReads,
                clientMemoryMb,
                tcpWindowBytes,
                maxSegmentBytes));
    lines.add(
        "trafficEndNanos=%d, clientCount=%d, pipelineIntervalNanos=%d, maxPipelineLength=%d, idle from %d to %d"
            .formatted(
                trafficEndNanos,
                clientCount,
                pipelineIntervalNanos,
                maxPipelineLength,
                idleStartNanos,
                idleEndNanos));
    secondShardFaults.forEach(fault -> lines.add(fault + " in shard 1"));
    serverFaults.forEach(fault -> lines.add(fault.toString()));
    return lines;
  }
}
