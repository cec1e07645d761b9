package dev.currant.server.io;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.Clock;
import dev.currant.server.TestCluster;
import dev.currant.server.replica.SystemClock;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The socket's peer has sent one byte, and its FIN directly after it. Delaying a loopback link
 * needs privileges, so a long round trip is set by reflection.
 */
final class AbandonmentDetectorTest {
  private static final Clock CLOCK = new SystemClock();
  private static final int TCP_CLOSE_WAIT = 8;

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private EpollSocketChannel channel;
  private AbandonmentDetector detector;
  private Field roundTripField;

  @BeforeEach
  void createDetector() throws Exception {
    TestCluster.waitUntil("the FIN directly follows the data", this::tryOpenHalfClosedChannel);
    detector = new AbandonmentDetector(channel, CLOCK);
    roundTripField = AbandonmentDetector.class.getDeclaredField("roundTripMicros");
    roundTripField.setAccessible(true);
  }

  @AfterEach
  void closeChannels() throws InterruptedException {
    group.shutdownGracefully(0, 10, TimeUnit.SECONDS).sync();
  }

  @Test
  void firstInputRecordsTheRoundTripOfTheHandshake() throws Exception {
    detector.observeInput(CLOCK.getMonotonicNanos(), 0, /* wasIdle= */ true);

    assertThat(roundTripField.getLong(detector)).isEqualTo(channel.tcpInfo().rtt());
  }

  /** The durations are in minutes, so that no scheduling delay changes the result. */
  @ParameterizedTest
  @CsvSource({"9, false, false", "11, false, true", "9, true, false", "11, true, true"})
  void closeAbandonsCommandsOnlyAfterSilenceLongerThanARoundTrip(
      long silenceMinutes, boolean hasBackpressure, boolean expectedAbandoned) throws Exception {
    long silenceStartNanos = CLOCK.getMonotonicNanos() - TimeUnit.MINUTES.toNanos(silenceMinutes);
    detector.observeInput(silenceStartNanos, 0, /* wasIdle= */ true);
    long sequence = detector.getInputSequence();
    roundTripField.setLong(detector, TimeUnit.MINUTES.toMicros(10));

    if (hasBackpressure) {
      detector.observeInputUnderBackpressure(1);
    }
    detector.observeInput(CLOCK.getMonotonicNanos(), 0, /* wasIdle= */ !hasBackpressure);
    detector.checkSocket();

    assertThat(detector.hasInputEnded()).isTrue();
    assertThat(detector.wasAbandoned(sequence)).isEqualTo(expectedAbandoned);
  }

  /** Returns false if this thread was descheduled between the data and the FIN. */
  private boolean tryOpenHalfClosedChannel() throws Exception {
    channel = new EpollSocketChannel();
    channel.config().setAllowHalfClosure(true);
    group.register(channel).sync();
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      channel.connect(listener.getLocalSocketAddress()).sync();
      try (Socket peer = listener.accept()) {
        peer.getOutputStream().write(0);
      }
    }
    TestCluster.waitUntil("the FIN arrives", () -> channel.tcpInfo().state() == TCP_CLOSE_WAIT);
    EpollTcpInfo info = channel.tcpInfo();
    return info.lastDataRecv() == info.lastAckRecv();
  }
}
