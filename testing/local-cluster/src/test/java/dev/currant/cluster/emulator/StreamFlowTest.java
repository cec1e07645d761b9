package dev.currant.cluster.emulator;

import static dev.currant.cluster.emulator.Links.MILLI;
import static dev.currant.cluster.emulator.Links.RTT_100_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.currant.cluster.link.CongestionControl;
import dev.currant.cluster.link.LinkSettings;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StreamFlowTest {
  private static final byte[] CHUNK = new byte[64 << 10];
  private static final int BUDGET_BYTES = 4 << 20;

  private final MockTicker ticker = Ticker.newMockTicker();
  private final EmbeddedChannel source = Links.createChannel(ticker);
  private final EmbeddedChannel sink = Links.createChannel(ticker);
  private final Link link = new Link(RTT_100_MS, 0);
  private final Link reverseLink = new Link(RTT_100_MS, 0);
  private final MemoryBudget budget = new MemoryBudget(BUDGET_BYTES);
  private final List<StreamFlow.End> deliveredEnds = new ArrayList<>();
  private final StreamFlow flow =
      new StreamFlow(
          source,
          sink,
          new StreamFlow.Path(link, reverseLink),
          budget,
          new SplittableRandom(1),
          deliveredEnds::add);

  @Test
  void dataAndFinWaitForTheHandshakeAndTheDelay() {
    sendBytes(10);
    flow.enqueueEnd(StreamFlow.End.FIN);
    flow.openFlow(100 * MILLI);
    assertThat(receiveUntil(149)).isZero();
    assertThat(deliveredEnds).isEmpty();
    assertThat(receiveUntil(150)).isEqualTo(10);
    assertThat(deliveredEnds).containsExactly(StreamFlow.End.FIN);
  }

  @Test
  void lostSegmentStallsLaterDataUntilItsRetransmission() {
    openFlow(RTT_100_MS.withLossPercent(100).withLossBurstPackets(1));
    sendBytes(10);
    changeLink(RTT_100_MS);
    sendBytes(3 * TcpSender.SEGMENT_BYTES);
    // At 100% loss the six retransmissions that the model allows are lost too.
    assertThat(receiveUntil(749)).isZero();
    assertThat(receiveUntil(750)).isEqualTo(10 + 3 * TcpSender.SEGMENT_BYTES);
  }

  @Test
  void cutStallsSilentlyAndRestoreResumesAfterTheDelay() {
    openFlow(RTT_100_MS);
    sendBytes(10);
    changeLink(RTT_100_MS.withCut(true));
    sendBytes(20);
    assertThat(receiveUntil(5_000)).isZero();
    changeLink(RTT_100_MS);
    assertThat(receiveUntil(5_049)).isZero();
    assertThat(receiveUntil(5_051)).isEqualTo(30);
    assertThat(deliveredEnds).isEmpty();
  }

  @Test
  void reverseCutStopsTheStreamWhenTheWindowIsFull() {
    openFlow(RTT_100_MS);
    reverseLink.changeSettings(RTT_100_MS.withCut(true), 0);
    assertThat(saturateUntil(1_000)).isBetween(BUDGET_BYTES * 9L / 10, BUDGET_BYTES * 11L / 10);
    assertThat(source.config().isAutoRead()).isFalse();
    reverseLink.changeSettings(RTT_100_MS, ticker.nanoTime());
    assertThat(saturateUntil(1_500)).isGreaterThan(BUDGET_BYTES);
  }

  @Test
  void budgetIsReleasedByAcknowledgementsAndByDiscarding() {
    openFlow(RTT_100_MS);
    saturateUntil(10);
    assertThat(budget.isExhausted()).isTrue();
    receiveUntil(500);
    assertThat(budget.isExhausted()).isFalse();
    saturateUntil(510);
    assertThat(budget.isExhausted()).isTrue();
    flow.discardFlow();
    assertThat(budget.isExhausted()).isFalse();
  }

  @Test
  void bandwidthCapLimitsGoodputAndKeepsTheQueueShort() {
    openFlow(RTT_100_MS.withBandwidthMbit(120)); // 10,000 full segments per second.
    saturateUntil(100);
    assertThat(saturateUntil(1_100)).isCloseTo(14_480_000L, withinPercentage(2));
    assertThat(link.reserveTransmission(100, ticker.nanoTime(), 3 * MILLI))
        .isNotEqualTo(Link.DROPPED);
  }

  @Test
  void cubicFollowsItsResponseFunctionAndBbrDoesNot() {
    openFlow(RTT_100_MS.withLossPercent(1).withCongestionControl(CongestionControl.CUBIC));
    // 12 segments per round trip.
    assertThat(saturateUntil(20_000)).isCloseTo(20 * 173_760L, withinPercentage(10));
    changeLink(RTT_100_MS.withLossPercent(1));
    assertThat(saturateUntil(22_000)).isGreaterThan(10_000_000);
  }

  private void openFlow(LinkSettings settings) {
    changeLink(settings);
    flow.openFlow(0);
  }

  private void changeLink(LinkSettings settings) {
    link.changeSettings(settings, ticker.nanoTime());
  }

  private void sendBytes(int byteCount) {
    flow.enqueueData(Unpooled.wrappedBuffer(CHUNK, 0, byteCount));
  }

  /** Sends whenever the flow reads, and returns the bytes received meanwhile. */
  private long saturateUntil(long endMillis) {
    long receivedBytes = 0;
    while (ticker.nanoTime() < endMillis * MILLI) {
      while (source.config().isAutoRead()) {
        sendBytes(CHUNK.length);
      }
      receivedBytes += receiveUntil(ticker.nanoTime() / MILLI + 1);
    }
    return receivedBytes;
  }

  private long receiveUntil(long endMillis) {
    Links.runUntil(endMillis, ticker, source);
    long receivedBytes = 0;
    while (sink.readOutbound() instanceof ByteBuf data) {
      receivedBytes += data.readableBytes();
      data.release();
    }
    return receivedBytes;
  }
}
