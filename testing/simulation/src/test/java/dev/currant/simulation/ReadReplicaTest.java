package dev.currant.simulation;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.LeaseCursor;
import dev.currant.core.api.Replica;
import dev.currant.core.api.ReplicaReader;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.LeaseGrant;
import dev.currant.simulation.network.Link;
import dev.currant.simulation.network.NetworkProfile;
import dev.currant.simulation.node.Cluster;
import dev.currant.simulation.node.FaultInjector;
import dev.currant.simulation.node.Node;
import dev.currant.simulation.node.Shard;
import dev.currant.simulation.runtime.EventQueue;
import dev.currant.simulation.runtime.RandomValues;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.runtime.Trace;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The costs and the latency of read replicas, with one in each region of the headline geometry. */
class ReadReplicaTest {
  private static final int VOTER_COUNT = 3;
  private static final int SALE_KEY_INDEX = 0;

  private static final long START_NANOS = 3 * SECOND;
  private static final long DURATION_NANOS = 3 * SECOND;
  private static final long END_NANOS = START_NANOS + DURATION_NANOS;
  private static final long FARTHEST_ROUND_TRIP_NANOS = 70 * MILLISECOND;

  private final Scenario scenario = new Scenario(1, VOTER_COUNT, 2);
  private EventQueue events;
  private Shard shard;

  /** Each voter writes one value per millisecond. */
  private final int[] valueBytesByVoter = {500, 500, 500};

  /** Of the writes from {@link #START_NANOS} on. */
  private final List<Long> writeLatencyNanos = new ArrayList<>();

  ReadReplicaTest() {
    scenario.setRoundTripsMillis(12, 70, 62);
    scenario.networkProfile = NetworkProfile.createWithLoss(0.01);

    IntStream.range(0, VOTER_COUNT).forEach(scenario::addReadReplica);
    createShard(1);
  }

  private void createShard(long seed) {
    events = new EventQueue();
    shard =
        new Cluster(
                new SimulationContext(events, new SplittableRandom(seed), new Trace(events, null)),
                scenario)
            .getShard(0);
  }

  @Test
  void readReplicaSendsOnlySparseHeartbeats() {
    startSale();
    Link link = shard.getNetwork().getLink(VOTER_COUNT, 2);
    events.runUntil(START_NANOS);
    long startPacketCount = link.packetCount;
    long startByteCount = link.byteCount;

    events.runUntil(START_NANOS + SECOND);

    assertThat(link.packetCount - startPacketCount).isBetween(50L, 160L);
    assertThat(link.byteCount - startByteCount).isLessThan(50_000);
  }

  @ParameterizedTest
  @EnumSource(
      names = {"EMPTY_DISK", "FREEZE", "OVERLOADED_ROW_STORE", "THROTTLED_DISK", "HEAVY_LOSS"})
  void impairedReadReplicasDelayNoWriteBeyondTheHold(FaultKind kind) {
    int seedCount = kind == FaultKind.HEAVY_LOSS ? 8 : 1;
    for (int seed = 1; seed <= seedCount; seed++) {
      scenario.faults.clear();
      writeLatencyNanos.clear();
      createShard(seed);
      runSaleWithImpairedReadReplicas(kind);
      assertThat(getQuantile(writeLatencyNanos, 0.98))
          .isLessThan(computeFloorWaitNanos(62) + FARTHEST_ROUND_TRIP_NANOS + 40 * MILLISECOND);
      assertThat(getQuantile(writeLatencyNanos, 0.5))
          .isLessThan(computeFloorWaitNanos(12) + FARTHEST_ROUND_TRIP_NANOS + 20 * MILLISECOND);
    }
  }

  private void runSaleWithImpairedReadReplicas(FaultKind kind) {
    valueBytesByVoter[0] =
        5000; // Above the rate that a voter admits while a voting peer is behind.
    long magnitude = kind == FaultKind.HEAVY_LOSS ? 700 : SECOND;
    for (int regionIndex = 0; regionIndex < VOTER_COUNT; regionIndex++) {
      scenario.faults.add(
          new Fault(
              kind,
              START_NANOS,
              DURATION_NANOS,
              VOTER_COUNT + regionIndex,
              regionIndex,
              magnitude));
    }
    startSale();

    events.runUntil(END_NANOS + 2 * SECOND);
  }

  /**
   * {@code deadIndex} is -1 if every voter is alive. Most writes have a live peer within {@code
   * roundTripMillis}.
   */
  @ParameterizedTest
  @CsvSource({"-1, 12", "0, 62", "1, 70", "2, 12"})
  void readReplicasLeaseTheSaleKey(int deadIndex, int roundTripMillis) {
    if (deadIndex >= 0) {
      scenario.faults.add(new Fault(FaultKind.CRASH, 2 * SECOND, END_NANOS, deadIndex));
    }
    startSale();
    List<List<Long>> leaseNanosByRegion = new ArrayList<>();
    events.runUntil(2 * SECOND);
    for (int regionIndex = 0; regionIndex < VOTER_COUNT; regionIndex++) {
      leaseNanosByRegion.add(new ArrayList<>());
      sampleLeases(
          getReplica(VOTER_COUNT + regionIndex).createReader(Runnable::run),
          leaseNanosByRegion.getLast());
    }

    events.runUntil(END_NANOS + 2 * SECOND);
    assertThat(leaseNanosByRegion)
        .map(leaseNanos -> getQuantile(leaseNanos, 0.05))
        .allMatch(nanos -> nanos > 5 * MILLISECOND);
    assertThat(getQuantile(writeLatencyNanos, 0.5))
        .isLessThan(
            computeFloorWaitNanos(roundTripMillis) + FARTHEST_ROUND_TRIP_NANOS + 20 * MILLISECOND);
  }

  /** Before its stamp, a write waits for a round trip and for a heartbeat of 3 ms. */
  private static long computeFloorWaitNanos(int roundTripMillis) {
    return (roundTripMillis + 3) * MILLISECOND;
  }

  @Test
  void restartedReadReplicaServesOnlyWithTwoVoters() {
    scenario.faults.add(new Fault(FaultKind.CRASH, START_NANOS, MILLISECOND, VOTER_COUNT));
    for (int voterIndex : List.of(1, 2)) {
      scenario.faults.add(
          new Fault(
              FaultKind.LINK_CUT,
              START_NANOS,
              voterIndex * DURATION_NANOS,
              VOTER_COUNT,
              voterIndex,
              0));
    }
    startSale();

    events.runUntil(END_NANOS);
    assertThat(getReplica(VOTER_COUNT).describeStatus())
        .containsEntry("replica_state", "recovering")
        .containsEntry("waiting_for", "caught up from 1 of 3 voters; needs 2");
    events.runUntil(END_NANOS + 2 * SECOND);
    assertThat(shard.getNode(VOTER_COUNT).isServing()).isTrue();
  }

  /**
   * A restart moves a replica's own clock a second ahead, and a token with it would delay every
   * read.
   */
  @Test
  void tokenOfARestartedReadReplicaIsNotAheadOfTheVoters() {
    scenario.faults.add(new Fault(FaultKind.CRASH, START_NANOS, MILLISECOND, VOTER_COUNT));
    startSale();

    events.runUntil(END_NANOS);

    long voterClock = getReplica(0).getSessionClock();
    assertThat(getReplica(VOTER_COUNT).getSessionClock())
        .isBetween(voterClock - 20 * MILLISECOND, voterClock);
  }

  @Test
  void idleReadReplicaKeepsItsHorizonAhead() {
    events.runUntil(10 * SECOND);
    List<Double> gapMillis = new ArrayList<>();
    for (int count = 0; count < 1000; count++) {
      events.runUntil(events.getNowNanos() + MILLISECOND);
      Map<String, String> status = getReplica(VOTER_COUNT + 2).describeStatus();
      assertThat(status)
          .containsEntry("shard_idle", "1")
          .containsEntry("member_role", "read_replica");
      gapMillis.add(Double.parseDouble(Objects.requireNonNull(status.get("gap_ms"))));
    }
    assertThat(getQuantile(gapMillis, 0.99)).isNegative();
  }

  private void startSale() {

    new FaultInjector(shard).scheduleFaults(() -> {});
    for (long timeNanos = 2 * SECOND + 100 * MILLISECOND;
        timeNanos < END_NANOS;
        timeNanos += MILLISECOND) {
      events.scheduleAt(
          timeNanos,
          () -> shard.getVoters().stream().filter(Node::isServing).forEach(this::writeSaleKey));
    }
  }

  private void writeSaleKey(Node voter) {
    long sentNanos = events.getNowNanos();
    getReplica(voter.getIndex())
        .submitWrite(
            shard.getKeySpace().getKey(SALE_KEY_INDEX),
            RandomValues.createValue(
                valueBytesByVoter[voter.getIndex()], sentNanos + voter.getIndex()),
            new RequestOptions(),
            new RequestCallback<>() {
              @Override
              public void onSuccess(Long version) {
                if (sentNanos >= START_NANOS) {
                  writeLatencyNanos.add(events.getNowNanos() - sentNanos);
                }
              }

              @Override
              public void onFailure(ErrorCode code, String message) {
                throw new AssertionError(code + " " + message);
              }
            });
  }

  private void sampleLeases(ReplicaReader reader, List<Long> leaseNanos) {
    reader.beginPipeline();
    LeaseGrant grant = reader.grantLease(new LeaseCursor(), new RequestOptions());
    if (events.getNowNanos() >= START_NANOS) {
      leaseNanos.add(grant.excludedHashes().length == 0 ? grant.durationNanos() : 0);
    }
    if (events.getNowNanos() < END_NANOS) {
      events.scheduleAfter(3 * MILLISECOND, () -> sampleLeases(reader, leaseNanos));
    }
  }

  private Replica getReplica(int nodeIndex) {
    return Objects.requireNonNull(shard.getNode(nodeIndex).getProcess()).getReplica();
  }

  private static <T extends Comparable<T>> T getQuantile(List<T> values, double fraction) {
    return values.stream().sorted().toList().get((int) (fraction * values.size()));
  }
}
