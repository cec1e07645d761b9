package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.ReplicaReader;
import dev.currant.core.api.RequestOptions;
import dev.currant.simulation.network.NetworkProfile;
import dev.currant.simulation.runtime.EventQueue;
import dev.currant.simulation.scenario.Scenario;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The latencies of a shard in the headline geometry with a region that only reads. Each voter
 * writes one key, which that region reads without a token. The output has the figures of
 * docs/reading-regions.md.
 */
class ReadingRegionTest {
  private static final int VOTER_COUNT = 3;
  private static final int NO_DEAD_VOTER = -1;
  private static final int WARM_UP_MILLIS = 2000;
  private static final int DURATION_MILLIS = 2000;
  private static final long MAX_LOCAL_READ_MILLIS = 10;

  private final Scenario scenario = new Scenario(1, VOTER_COUNT, 2);
  private final List<Long> readNanos = new ArrayList<>();
  private final List<List<Long>> writeNanosByVoter =
      Stream.<List<Long>>generate(ArrayList::new).limit(VOTER_COUNT).toList();
  private final List<CompletableFuture<?>> checkedReads = new ArrayList<>();
  private ScriptedShard shard;
  private EventQueue events;
  private long acknowledgedVersion;

  ReadingRegionTest() {
    scenario.setRoundTripsMillis(12, 70, 62);
    scenario.networkProfile = NetworkProfile.createWithLoss(0.01);
  }

  /** The hold covers the slowest path from the coordinator through another voter to the region. */
  @ParameterizedTest
  @CsvSource({"'20 25 60', 65", "'80 85 140', 105", "'170 160 110', 90", "'240 230 280', 175"})
  void readsStayLocalAndWritesWaitForTwoHops(String roundTripsMillis, int twoHopMillis) {
    addReadingRegion(roundTripsMillis);

    runTraffic(NO_DEAD_VOTER);

    assertThat(getQuantileMillis(readNanos, 0.99)).isLessThan(MAX_LOCAL_READ_MILLIS);
    assertThat(getQuantileMillis(writeNanosByVoter.getFirst(), 0.5))
        .isBetween(twoHopMillis + 12L, twoHopMillis + 12L + 45);
  }

  @Test
  void writesWithoutTheRegionWaitOnlyForTheVoters() {
    runTraffic(NO_DEAD_VOTER);

    assertThat(getQuantileMillis(writeNanosByVoter.getFirst(), 0.5)).isLessThan(70 + 12 + 15);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void readsStayLocalWhileOneVoterDies(int deadVoterIndex) {
    addReadingRegion("80 85 140");

    runTraffic(deadVoterIndex);

    assertThat(getQuantileMillis(readNanos, 0.99)).isLessThan(MAX_LOCAL_READ_MILLIS);
  }

  @Test
  void readsWaitInsteadOfWritesBeyondTheLongestHold() {
    scenario.maxHoldNanos = 60 * MILLISECOND;
    addReadingRegion("240 230 280");

    runTraffic(NO_DEAD_VOTER);

    assertThat(getQuantileMillis(readNanos, 0.5)).isBetween(120L - 60, 280L);
    assertThat(getQuantileMillis(writeNanosByVoter.getFirst(), 0.5)).isLessThan(12 + 60 + 45);
  }

  private void addReadingRegion(String roundTripsMillis) {
    scenario.addReadingRegion(
        Arrays.stream(roundTripsMillis.split(" ", -1))
            .mapToLong(text -> Long.parseLong(text) * MILLISECOND / 2)
            .toArray());
  }

  /** Fails if a read fails, or is older than a write that was acknowledged before it. */
  private void runTraffic(int deadVoterIndex) {
    shard = new ScriptedShard(scenario);
    events = shard.getCluster().getShard(0).getContext().events();
    ReplicaReader reader =
        shard
            .getReplica(scenario.getNodeCount() - 1)
            .createReader(task -> events.scheduleAfter(0, task));
    for (int millis = -WARM_UP_MILLIS; millis < DURATION_MILLIS; millis++) {
      if (millis == 0 && deadVoterIndex != NO_DEAD_VOTER) {
        shard.killNode(deadVoterIndex, 2 * DURATION_MILLIS);
      }
      int voterIndex = Math.floorMod(millis, VOTER_COUNT);
      if (shard.getNode(voterIndex).isServing()) {
        startWrite(voterIndex, millis < 0 ? new ArrayList<>() : writeNanosByVoter.get(voterIndex));
      }
      startRead(reader, millis < 0 ? new ArrayList<>() : readNanos);
      shard.runFor(1);
    }
    checkedReads.forEach(shard::awaitSuccess);
    shard.runFor(500);
    System.out.printf(
        "one-way delays %s ns, dead voter %d: read p50 %d ms, p99 %d ms; write p50 %s ms%n",
        Arrays.toString(scenario.delayNanos[scenario.getNodeCount() - 1]),
        deadVoterIndex,
        getQuantileMillis(readNanos, 0.5),
        getQuantileMillis(readNanos, 0.99),
        writeNanosByVoter.stream()
            .filter(nanos -> !nanos.isEmpty())
            .map(nanos -> getQuantileMillis(nanos, 0.5))
            .toList());
  }

  private void startWrite(int voterIndex, List<Long> latencyNanos) {
    long startNanos = events.getNowNanos();
    var _ =
        shard
            .startWrite(voterIndex, 0, new byte[200], new RequestOptions())
            .thenAccept(
                version -> {
                  acknowledgedVersion = Math.max(acknowledgedVersion, version);
                  latencyNanos.add(events.getNowNanos() - startNanos);
                });
  }

  private void startRead(ReplicaReader reader, List<Long> latencyNanos) {
    long startNanos = events.getNowNanos();
    long minVersion = acknowledgedVersion;
    RequestOptions options = new RequestOptions();
    options.confidence = 1;
    options.tokenless = true;
    CompletableFuture<ReadResult> outcome = new CompletableFuture<>();
    reader.beginPipeline();
    reader.readAsync(
        shard.getKey(0),
        shard.getCluster().getShard(0).getKeySpace().getSlot(0),
        options,
        ScriptedShard.createCallback(outcome));
    checkedReads.add(
        outcome.thenAccept(
            result -> {
              assertThat(result.row.version).isGreaterThanOrEqualTo(minVersion);
              latencyNanos.add(events.getNowNanos() - startNanos);
            }));
  }

  private static long getQuantileMillis(List<Long> nanos, double quantile) {
    return nanos.stream().sorted().toList().get((int) (quantile * nanos.size())) / MILLISECOND;
  }
}
