package dev.currant.server.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The socket is never reported empty, so only a send time can end the refusal of writes. */
final class ConnectionStallTest {
  private final IoThread thread =
      new IoThread("stall-test", new ClientResources(1 << 20, 1), false);

  @AfterEach
  void stopThread() {
    thread.getEventLoop().shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @ParameterizedTest
  @CsvSource({"0, 3, true", "240, 3, true", "260, 3, false", "7000, 3, false", "0, 2, false"})
  void sendTimeNearTheEndOfAStallEndsTheRefusal(
      long waitMillis, int tickCount, boolean expectedAccepted) throws Exception {
    assertThat(thread.getEventLoop().submit(() -> acceptsWrites(waitMillis, tickCount)).get())
        .isEqualTo(expectedAccepted);
  }

  private boolean acceptsWrites(long waitMillis, int tickCount) {
    Connection connection = new Connection(new EmbeddedChannel(), thread, _ -> null);
    StallDetector detector = thread.getStallDetector();
    long stallEndNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(8);
    long stallCount = detector.countStalls(stallEndNanos);
    connection
        .getStalledInput()
        .observeSendTime(stallEndNanos - TimeUnit.MILLISECONDS.toNanos(waitMillis));
    for (int index = 0; index < tickCount; index++) {
      detector.observeTick(stallEndNanos + index * StallDetector.TICK_NANOS);
    }
    return connection.getStalledInput().getDrainedStallCount() == stallCount;
  }
}
