package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.RequestOptions;
import dev.currant.core.update.UpdateReply;
import dev.currant.simulation.network.NetworkProfile;
import dev.currant.simulation.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Decrements of one key from three regions, in virtual time and with 1% packet loss. */
class FlashSaleUpdateTest {
  private static final int REGION_COUNT = 3;
  private static final long LARGE_STOCK = 1_000_000;

  private record Purchase(
      int regionIndex, long sentMillis, long repliedMillis, UpdateReply reply) {}

  private final ScriptedCounter stock = startShard();
  private final ScriptedShard shard = stock.shard();
  private final List<Purchase> purchases = new ArrayList<>();
  private final List<String> errors = new ArrayList<>();
  private int sentCount;

  private static ScriptedCounter startShard() {
    Scenario scenario = new Scenario(1, REGION_COUNT, 2);
    scenario.networkProfile = NetworkProfile.createWithLoss(0.01);
    return ScriptedCounter.startShard(scenario);
  }

  @Test
  void sellsExactlyTheStockAtTwentyThousandUpdatesPerSecond() {
    shard.awaitSuccess(stock.startSet(0, 25_000));

    sendPurchases(1500, 20, 0, 1, 2);
    shard.runFor(1000);

    assertThat(errors).isEmpty();
    assertThat(purchases).hasSize(30_000);
    assertSoldEachUnitOnce(25_000, 0);
    for (int regionIndex = 0; regionIndex < REGION_COUNT; regionIndex++) {
      assertThat(findMedianMillis(regionIndex))
          .as("p50 in region %d", regionIndex)
          .isLessThanOrEqualTo(220);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void deathOfAVoterFailsNoUpdateAndStopsRepliesForAtMostHalfASecond(int deadIndex) {
    int[] survivors = {(deadIndex + 1) % REGION_COUNT, (deadIndex + 2) % REGION_COUNT};
    shard.awaitSuccess(stock.startSet(0, LARGE_STOCK));
    sendPurchases(500, 2, survivors);

    shard.killNode(deadIndex, 20_000);
    sendPurchases(1000, 2, survivors);
    shard.runFor(1000);

    assertThat(errors).isEmpty();
    assertThat(purchases).hasSize(sentCount);
    assertSoldEachUnitOnce(LARGE_STOCK, survivors[0]);
    for (int regionIndex : survivors) {
      assertThat(findLongestGapMillis(regionIndex))
          .as("gap in region %d", regionIndex)
          .isLessThanOrEqualTo(500);
    }
  }

  /** After a cut between voters 0 and 1, all three are sequencers for a while (bug 2422). */
  @ParameterizedTest
  @CsvSource({"0, 1, 500", "0, 1, 507", "0, 1, 514", "0, 1, 521", "0, 2, 500", "1, 2, 500"})
  void cutLinkFailsNoUpdate(int firstIndex, int secondIndex, int cutMillis) {
    shard.awaitSuccess(stock.startSet(0, LARGE_STOCK));
    sendPurchases(cutMillis, 1, 0, 1, 2);

    shard.getLink(firstIndex, secondIndex).cutCount++;
    shard.getLink(secondIndex, firstIndex).cutCount++;
    sendPurchases(1500, 1, 0, 1, 2);
    shard.runFor(1000);

    assertThat(errors).isEmpty();
    assertThat(purchases).hasSize(sentCount);
    assertSoldEachUnitOnce(LARGE_STOCK, 0);
  }

  /** Bug 2423. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0", "1, 2", "2, 1"})
  void oneWayCutAtTheSequencerFailsNoUpdate(int senderIndex, int receiverIndex) {
    shard.awaitSuccess(stock.startSet(0, LARGE_STOCK));
    sendPurchases(500, 1, 0, 1, 2);

    shard.getLink(senderIndex, receiverIndex).cutCount++;
    sendPurchases(1500, 1, 0, 1, 2);
    shard.runFor(1000);

    assertThat(errors).isEmpty();
    assertThat(purchases).hasSize(sentCount);
    assertSoldEachUnitOnce(LARGE_STOCK, 0);
  }

  @Test
  void plainWritesOfTheKeySucceedInEveryRegion() {
    List<CompletableFuture<Long>> restocks = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      restocks.add(stock.startSet(index % REGION_COUNT, LARGE_STOCK));
      sendPurchases(1, 2, 0, 1, 2);
    }
    shard.runFor(1000);

    assertThat(errors).isEmpty();
    assertThat(purchases).hasSize(sentCount);
    assertThat(restocks).allSatisfy(restock -> assertThat(restock).isCompleted());
  }

  private void sendPurchases(int durationMillis, int countPerMillisecond, int... regionIndexes) {
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis++) {
      for (int index = 0; index < countPerMillisecond; index++) {
        sendPurchase(regionIndexes[sentCount++ % regionIndexes.length]);
      }
      shard.runFor(1);
    }
  }

  private void sendPurchase(int regionIndex) {
    long sentMillis = getNowMillis();
    var _ =
        stock
            .startIncrement(regionIndex, -1, new RequestOptions())
            .handle(
                (reply, error) ->
                    error == null
                        ? purchases.add(
                            new Purchase(regionIndex, sentMillis, getNowMillis(), reply))
                        : errors.add(
                            "region %d at %d ms: %s"
                                .formatted(regionIndex, sentMillis, error.getCause())));
  }

  private void assertSoldEachUnitOnce(long initialStock, int readerIndex) {
    long[] remainingCounts =
        purchases.stream()
            .map(Purchase::reply)
            .filter(UpdateReply::isApplied)
            .mapToLong(UpdateReply::number)
            .sorted()
            .toArray();
    long finalStock = stock.readValue(readerIndex);
    assertThat(finalStock).isEqualTo(Math.max(0, initialStock - sentCount));
    assertThat(remainingCounts).isEqualTo(LongStream.range(finalStock, initialStock).toArray());
  }

  private long findMedianMillis(int regionIndex) {
    long[] latencies =
        purchases.stream()
            .filter(purchase -> purchase.regionIndex == regionIndex && purchase.reply.isApplied())
            .mapToLong(purchase -> purchase.repliedMillis - purchase.sentMillis)
            .sorted()
            .toArray();
    return latencies[latencies.length / 2];
  }

  private long findLongestGapMillis(int regionIndex) {
    long[] times =
        purchases.stream()
            .filter(purchase -> purchase.regionIndex == regionIndex)
            .mapToLong(Purchase::repliedMillis)
            .toArray();
    return IntStream.range(1, times.length)
        .mapToLong(index -> times[index] - times[index - 1])
        .max()
        .orElseThrow();
  }

  private long getNowMillis() {
    return shard.getCluster().getShard(0).getContext().getNowNanos() / MILLISECOND;
  }
}
