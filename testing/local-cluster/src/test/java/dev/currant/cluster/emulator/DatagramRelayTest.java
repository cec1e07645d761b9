package dev.currant.cluster.emulator;

import static dev.currant.cluster.emulator.Links.RTT_100_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.cluster.link.LinkSettings;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DatagramRelayTest {
  private static final InetSocketAddress TARGET =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);

  private final MockTicker ticker = Ticker.newMockTicker();
  private final EmbeddedChannel channel = Links.createChannel(ticker);
  private final Link link = new Link(RTT_100_MS, 0);
  private final MemoryBudget budget = new MemoryBudget(10 << 20);

  @Test
  void delaysByHalfTheRoundTrip() {
    startRelay(RTT_100_MS);
    sendDatagrams(2, 100);
    assertThat(receiveUntil(49)).isEmpty();
    assertThat(receiveUntil(50)).containsExactly(0, 1);
  }

  @Test
  void jitterIsBoundedAndKeepsTheOrder() {
    startRelay(RTT_100_MS.withJitterMs(20));
    sendDatagrams(100, 100);
    assertThat(receiveUntil(50)).isEmpty();
    assertThat(receiveUntil(60)).hasSize(100).isSorted();
  }

  @Test
  void dropsDatagramsAboveTheMtu() {
    startRelay(RTT_100_MS);
    sendDatagrams(1, 1_473);
    assertThat(receiveUntil(100)).isEmpty();
    sendDatagrams(1, 1_472);
    assertThat(receiveUntil(200)).hasSize(1);
  }

  @Test
  void cutDropsDatagramsInFlightAndNewOnes() {
    startRelay(RTT_100_MS);
    sendDatagrams(1, 100);
    link.changeSettings(RTT_100_MS.withCut(true), 0);
    assertThat(receiveUntil(60)).isEmpty();
    sendDatagrams(1, 100);
    link.changeSettings(RTT_100_MS, ticker.nanoTime());
    assertThat(receiveUntil(200)).isEmpty();
  }

  @Test
  void bandwidthCapSpacesDatagramsAndDropsTheTail() {
    startRelay(RTT_100_MS.withBandwidthMbit(12)); // One 1,500-byte packet per millisecond.
    sendDatagrams(1_000, 1_472);
    assertThat(receiveUntil(60)).hasSize(10);
    assertThat(receiveUntil(2_000)).hasSize(41).endsWith(50);
  }

  @Test
  void exhaustedBudgetDropsDatagramsUntilItIsReleased() {
    startRelay(RTT_100_MS);
    sendDatagrams(20_000, 512); // Each is charged 1 KiB.
    assertThat(receiveUntil(50)).hasSize(10 << 10);
    sendDatagrams(1, 512);
    assertThat(receiveUntil(100)).hasSize(1);
  }

  @Test
  void losesTheConfiguredShare() {
    startRelay(RTT_100_MS.withLossPercent(10));
    sendDatagrams(10_000, 8);
    assertThat(receiveUntil(50)).hasSizeBetween(8_880, 9_120);
  }

  private void startRelay(LinkSettings settings) {
    link.changeSettings(settings, 0);
    channel
        .pipeline()
        .addLast(new DatagramRelay(channel, link, TARGET, budget, new SplittableRandom(1)));
  }

  private void sendDatagrams(int count, int size) {
    for (int index = 0; index < count; index++) {
      channel.writeInbound(
          new DatagramPacket(Unpooled.buffer(size).writeInt(index).writeZero(size - 4), TARGET));
    }
  }

  private List<Integer> receiveUntil(long endMillis) {
    Links.runUntil(endMillis, ticker, channel);
    List<Integer> indexes = new ArrayList<>();
    while (channel.readOutbound() instanceof DatagramPacket packet) {
      indexes.add(packet.content().readInt());
      packet.release();
    }
    return indexes;
  }
}
