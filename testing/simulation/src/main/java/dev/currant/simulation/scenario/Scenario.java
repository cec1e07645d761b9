package dev.currant.simulation.scenario;

import static dev.currant.simulation.runtime.Durations.MICROSECOND;
import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.IdlePolicy;
import dev.currant.core.api.PurgePolicy;
import dev.currant.core.api.ReadFanOut;
import dev.currant.core.api.ReplicaConfig;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.simulation.network.NetworkProfile;
import dev.currant.simulation.storage.StorageProfile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Everything that defines one run. The defaults are the product's; a script or {@link
 * ScenarioGenerator} changes them before the run starts.
 */
public final class Scenario {
  /** The one-way delay between a client and the node of its own region. */
  private static final long LOCAL_DELAY_NANOS = 50 * MICROSECOND;

  private static final double UPGRADE_PROBABILITY = 0.15;
  private static final long SHARD_FINGERPRINT = 0x43757272616e74L;

  /** Seeds the choices within the run: delays, losses, arrivals and scheduling. */
  public final long seed;

  public final int replicaCount;
  public final int writeQuorum;
  public int shardCount = 1;

  /** The level of the first disks. An empty one adopts that of its peers. */
  public int initialFeatureLevel = FeatureLevel.NEWEST;

  /**
   * With an earlier initial level: when one running voter of each shard is raised to the newest.
   */
  public long finalizationNanos = Long.MAX_VALUE;

  public AckHold ackHold = AckHold.ALWAYS;
  public ReadFanOut readFanOut = ReadFanOut.LAZY;
  public long clockErrorNanos = ReplicaConfig.DEFAULT_CLOCK_ERROR_NANOS;
  public long heartbeatNanos = ReplicaConfig.DEFAULT_HEARTBEAT_NANOS;
  public IdlePolicy idlePolicy = IdlePolicy.DEFAULT;
  public long holdMarginNanos = ReplicaConfig.DEFAULT_HOLD_MARGIN_NANOS;
  public double busyReadsPerSecond = ReplicaConfig.DEFAULT_BUSY_READS_PER_SECOND;
  public long maxHoldNanos = ReplicaConfig.DEFAULT_MAX_HOLD_NANOS;
  public long maxEstimateGapNanos = ReplicaConfig.DEFAULT_MAX_ESTIMATE_GAP_NANOS;

  public int streamBufferBytes = ReplicaConfig.DEFAULT_STREAM_BUFFER_BYTES;

  public PurgePolicy purgePolicy = PurgePolicy.DEFAULT;

  public TimingModel timingModel = TimingModel.SYNCHRONIZED_WALL_CLOCKS;
  public long[] wallSkewNanos;

  /** Whether a hypervisor hides suspends from the kernel, as far as the timing model allows. */
  public boolean hidesSuspends = true;

  /** Whether a suspend is hidden even between synchronized wall clocks, which then step forward. */
  public boolean stepsWallClockAfterSuspends;

  /** One-way delays, indexed by the sending node and then the receiving node. */
  public long[][] delayNanos;

  public NetworkProfile networkProfile = NetworkProfile.createWithLoss(0);
  public int socketBufferPacketCount = 4096;
  public StorageProfile storageProfile = new StorageProfile(MILLISECOND, Integer.MAX_VALUE, 0);

  /** The probability that a step of a catch-up fetch fails, until the last fault has ended. */
  public double fetchFailureProbability;

  /** The probability that a fetch takes a snapshot although the donor's log would do. */
  public double voluntarySnapshotProbability = 0.05;

  /** The mean number of preemption points between short preemptions; 0 for none. */
  public int meanPointsPerPreemption;

  public int keyCount = 1000;
  public boolean longKeys;
  public long keySuffix;

  /** Most values have up to 300 bytes; one in ten has up to this many. */
  public int maxValueBytes = 300;

  public double deleteProbability = 0.05;

  /** Backfills, which suspend purging, are rare from this time on. */
  public long backfillEndNanos = Long.MAX_VALUE;

  /** Each read draws one of these confidences. */
  public List<Double> confidences = List.of(0.999);

  public double quorumReadProbability = 0.01;

  /** The share of requests that go to the replica of another region. */
  public double remoteRequestProbability = 0.01;

  /** The share of replies after which their session reads the same key in another region. */
  public double sessionHopProbability = 0.01;

  /** The share of requests with a timeout below 100 ms. */
  public double shortTimeoutProbability = 0.01;

  /** The share of requests that open a new connection. */
  public double reconnectProbability = 0.001;

  /** The share of reads at confidence 1 that wait for the whole shard, as a scan does. */
  public double scanProbability = 0.02;

  /** The same share of the quorum reads. */
  public double quorumScanProbability;

  /** The share of the reads that have {@code FALLBACK}. */
  public double fallbackProbability;

  /** Whether a session repeats a write that got {@code UNKNOWN} at once, in another region. */
  public boolean rewritesUnknownWrites;

  /** Whether reads without a session are ordered among themselves, as those of stock clients. */
  public boolean sendsTokenlessReads;

  /** The number of keys, at the end of the key space, on which conditional writes race others. */
  public int conditionalKeyCount;

  public UpdateTraffic updateTraffic = UpdateTraffic.NONE;

  /** The number of keys with TTLs, which follow those of {@link #updateTraffic}. */
  public int expiringKeyCount;

  /**
   * Whether a replica starts only one clock reservation after its predecessor's end, as in the
   * server. A quicker restart makes the shard's time lead.
   */
  public boolean delaysRestarts;

  /** If positive, further clients give up on writes, and this share stalls on a new connection. */
  public double stalledWriteProbability;

  /** Whether the transport loses or delays the rows of some batches on intact links. */
  public boolean injectsBatchFaults = true;

  public boolean clientsSendClock = true;

  /** Whether a read without {@code CLOCK} may be stale until its node can detect a clock stop. */
  public boolean exemptsUndetectedStops = true;

  /** The rate of each region's client with a near cache; 0 for no such clients. */
  public double cachedCallsPerSecond;

  public final List<TrafficPhase> trafficPhases = new ArrayList<>();
  public final List<WriteBurst> writeBursts = new ArrayList<>();

  /** The faults of shard 0, and of the links that all shards share. */
  public final List<Fault> faults = new ArrayList<>();

  /** With any move, the run has a second shard, which starts without slots. */
  public final List<ScheduledMove> moves = new ArrayList<>();

  /** A node of shard 0 whose topology has no completed move until the traffic ends, or -1. */
  public int oldTopologyNodeIndex = -1;

  public final List<MoveFault> moveFaults = new ArrayList<>();
  private final List<Integer> readReplicaRegions = new ArrayList<>();

  /** Creates a scenario without traffic or faults, whose regions have no distance yet. */
  public Scenario(long seed, int replicaCount, int writeQuorum) {
    this.seed = seed;
    this.replicaCount = replicaCount;
    this.writeQuorum = writeQuorum;
    this.wallSkewNanos = new long[replicaCount];
    this.delayNanos = new long[replicaCount][replicaCount];
    for (long[] delaysFromRegion : delayNanos) {
      Arrays.fill(delaysFromRegion, LOCAL_DELAY_NANOS);
    }
  }

  /** Returns whether the cluster starts with the feature level of atomic updates. */
  public boolean startsFinalized() {
    return initialFeatureLevel >= FeatureLevel.RELEASE_0_3;
  }

  /** Starts some runs at an earlier feature level, and finalizes during their traffic. */
  void drawUpgrade(RandomChoices choices) {
    if (choices.drawBoolean(UPGRADE_PROBABILITY)) {
      finalizationNanos = choices.drawLong(0, Math.max(getTrafficEndNanos(), getFaultsEndNanos()));
      // The level takes no draw of its own, so a new level changes no other choice of a seed.
      initialFeatureLevel = 1 + (int) (finalizationNanos % (FeatureLevel.NEWEST - 1));
    }
  }

  /** Sets symmetric links from round trips in the order 0-1, 0-2, 1-2, 0-3, 1-3, 2-3, 0-4, ... */
  public void setRoundTripsMillis(double... roundTripsMillis) {
    int pairIndex = 0;
    for (int index = 1; index < replicaCount; index++) {
      for (int otherIndex = 0; otherIndex < index; otherIndex++) {
        delayNanos[index][otherIndex] = (long) (roundTripsMillis[pairIndex++] * MILLISECOND / 2);
        delayNanos[otherIndex][index] = delayNanos[index][otherIndex];
      }
    }
  }

  /**
   * Adds a read replica with the links and the wall clock of a region's first node, and returns its
   * index.
   */
  public int addReadReplica(int regionIndex) {
    readReplicaRegions.add(regionIndex);
    wallSkewNanos = expandToNodes(wallSkewNanos);
    long[][] regionDelayNanos = delayNanos;
    delayNanos = new long[getNodeCount()][];
    Arrays.setAll(delayNanos, index -> expandToNodes(regionDelayNanos[getRegion(index)]));
    return getNodeCount() - 1;
  }

  /**
   * Adds the first read replica of a region without a voter. Returns its index, which is also the
   * region's.
   *
   * @param voterDelayNanos the one-way delay to and from each voter's region
   */
  public int addReadingRegion(long[] voterDelayNanos) {
    int nodeIndex = addReadReplica(0);
    readReplicaRegions.set(nodeIndex - replicaCount, nodeIndex);
    for (int index = 0; index < nodeIndex; index++) {
      delayNanos[nodeIndex][index] = voterDelayNanos[getRegion(index)];
      delayNanos[index][nodeIndex] = voterDelayNanos[getRegion(index)];
    }
    return nodeIndex;
  }

  /** Returns the index of the region without a voter, if there is one. */
  public OptionalInt findReadingRegion() {
    return readReplicaRegions.stream()
        .mapToInt(Integer::intValue)
        .filter(this::isReadReplica)
        .findFirst();
  }

  /** Returns the indexes of the voters' regions, and then that of any reading region. */
  public IntStream streamRegions() {
    return IntStream.concat(IntStream.range(0, replicaCount), findReadingRegion().stream());
  }

  public boolean isInReadingRegion(int nodeIndex) {
    return isReadReplica(getRegion(nodeIndex));
  }

  private long[] expandToNodes(long[] valuesByRegion) {
    return IntStream.range(0, getNodeCount())
        .mapToLong(index -> valuesByRegion[getRegion(index)])
        .toArray();
  }

  /** A node's index is its member id: the voters come first, in the order of their regions. */
  public int getNodeCount() {
    return replicaCount + readReplicaRegions.size();
  }

  public boolean isReadReplica(int nodeIndex) {
    return nodeIndex >= replicaCount;
  }

  public int getRegion(int nodeIndex) {
    return isReadReplica(nodeIndex) ? readReplicaRegions.get(nodeIndex - replicaCount) : nodeIndex;
  }

  public ReplicaConfig createReplicaConfig(int replicaIndex) {
    return new ReplicaConfig(
        replicaIndex,
        isInReadingRegion(replicaIndex),
        replicaCount,
        writeQuorum,
        shardCount * replicaCount,
        SHARD_FINGERPRINT,
        ackHold,
        readFanOut,
        clockErrorNanos,
        heartbeatNanos,
        idlePolicy,
        holdMarginNanos,
        ReplicaConfig.DEFAULT_BUSY_HOLD_MARGIN_NANOS,
        busyReadsPerSecond,
        maxHoldNanos,
        maxEstimateGapNanos,
        streamBufferBytes,
        purgePolicy);
  }

  public int getTotalKeyCount() {
    return getFirstExpiringKeyIndex() + expiringKeyCount;
  }

  public int getFirstExpiringKeyIndex() {
    return keyCount + updateTraffic.keyCount();
  }

  public long getFaultsEndNanos() {
    return faults.stream().mapToLong(Fault::getEndNanos).max().orElse(0);
  }

  public long getTrafficEndNanos() {
    return LongStream.concat(
            trafficPhases.stream().mapToLong(TrafficPhase::endNanos),
            writeBursts.stream().mapToLong(WriteBurst::getEndNanos))
        .max()
        .orElse(0);
  }

  /** Returns whether the promises about staleness apply. */
  public boolean isWithinTimingAssumption() {
    return timingModel != TimingModel.UNCONSTRAINED;
  }

  public boolean purgesTombstones() {
    return purgePolicy.enabled() && !purgePolicy.equals(PurgePolicy.DEFAULT);
  }

  public boolean stopsIntervalClockInSuspend() {
    return stopsEveryClockInSuspend() || (hidesSuspends && stepsWallClockAfterSuspends);
  }

  public boolean stopsEveryClockInSuspend() {
    return hidesSuspends && timingModel.allowsWallClockSkew();
  }

  /** Returns whether the interval clock of some node stops, and so misses that time. */
  public boolean stopsNodeClock() {
    return stopsIntervalClockInSuspend()
        && Stream.concat(faults.stream(), moveFaults.stream().map(MoveFault::fault))
            .anyMatch(fault -> fault.kind() == FaultKind.FREEZE_WITH_STOPPED_CLOCK);
  }

  /** Returns the settings as text, a few to a line. */
  public List<String> describeScenario() {
    List<String> lines = new ArrayList<>();
    lines.add(createReplicaConfig(0).toString());
    lines.add(timingModel + ", wallSkewNanos=" + Arrays.toString(wallSkewNanos));
    lines.add("readReplicaRegions=" + readReplicaRegions);
    lines.add("delayNanos=" + Arrays.deepToString(delayNanos));
    lines.add(networkProfile + ", socketBufferPacketCount=" + socketBufferPacketCount);
    lines.add(storageProfile + ", fetchFailureProbability=" + fetchFailureProbability);
    lines.add(
        "keyCount=%d, maxValueBytes=%d, confidences=%s, clientsSendClock=%b, meanPointsPerPreemption=%d"
            .formatted(
                keyCount, maxValueBytes, confidences, clientsSendClock, meanPointsPerPreemption));

    if (finalizationNanos != Long.MAX_VALUE) {
      lines.add("initialFeatureLevel=" + initialFeatureLevel);
      lines.add("finalizationNanos=" + finalizationNanos);
    }

    lines.add(
        "cachedCallsPerSecond="
            + cachedCallsPerSecond
            + ", "
            + updateTraffic
            + ", expiringKeyCount="
            + expiringKeyCount
            + (delaysRestarts ? ", delaysRestarts" : ""));
    trafficPhases.forEach(phase -> lines.add(phase.toString()));
    writeBursts.forEach(burst -> lines.add(burst.toString()));
    faults.forEach(fault -> lines.add(fault.toString()));
    moves.forEach(move -> lines.add(move.toString()));
    moveFaults.forEach(fault -> lines.add(fault.toString()));
    return lines;
  }
}
