package dev.currant.cluster.emulator;

import dev.currant.cluster.link.LinkSettings;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import java.util.concurrent.TimeUnit;

/** Fixtures for tests in simulated time. */
final class Links {
  static final long MILLI = 1_000_000;
  static final LinkSettings RTT_100_MS = LinkSettings.createDelayOnly(100);

  private Links() {}

  static EmbeddedChannel createChannel(MockTicker ticker) {
    return EmbeddedChannel.builder().ticker(ticker).build();
  }

  /** Advances the clock to {@code endMillis} in steps of 0.5 ms, running due timers. */
  static void runUntil(long endMillis, MockTicker ticker, EmbeddedChannel channel) {
    while (ticker.nanoTime() < endMillis * MILLI) {
      ticker.advance(MILLI / 2, TimeUnit.NANOSECONDS);
      channel.runPendingTasks();
    }
  }
}
