import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/** One end of a replication stream: Poisson writes, and a watermark every millisecond. */
final class StreamBenchmark {
  static final InetSocketAddress SENDER = new InetSocketAddress("10.0.0.1", 21000);
  static final InetSocketAddress RECEIVER = new InetSocketAddress("10.0.0.2", 21000);
  static final int WRITE_BYTES = 250;
  private static final long WARM_UP_MILLIS = 6_000;

  /** Called on the event loop once per millisecond. */
  interface Endpoint {
    void sendHeartbeat(int writeCount, long nowNanos);
  }

  public static void main(String[] arguments) throws Exception {
    double writesPerSecond = Double.parseDouble(arguments[1]);
    long durationMillis = 1000 * Long.parseLong(arguments[2]);
    boolean sending = arguments[3].equals("sender");
    EventLoop loop = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory()).next();
    WatermarkAges ages = new WatermarkAges();
    Endpoint endpoint =
        switch (arguments[0]) {
          case "udp" -> NettyTransports.openUdp(loop, sending, ages, false);
          case "udp-one-copy" -> NettyTransports.openUdp(loop, sending, ages, true);
          case "tcp" -> NettyTransports.openTcp(loop, sending, ages);
          case "quic-stream" -> NettyTransports.openQuic(loop, sending, ages, false);
          case "quic-datagram" -> NettyTransports.openQuic(loop, sending, ages, true);
          case "aeron" -> AeronTransport.openStream(sending, ages, false);
          case "aeron-shared" -> AeronTransport.openStream(sending, ages, true);
          default -> throw new IllegalArgumentException("unknown transport " + arguments[0]);
        };
    Random random = new Random();
    long[] nextWriteNanos = {System.nanoTime()};
    loop.scheduleWithFixedDelay(
        () -> {
          long nowNanos = System.nanoTime();
          int writeCount = 0;
          for (; sending && writesPerSecond > 0 && nextWriteNanos[0] < nowNanos; writeCount++) {
            nextWriteNanos[0] += (long) (1e9 * random.nextExponential() / writesPerSecond);
          }
          endpoint.sendHeartbeat(writeCount, nowNanos);
        },
        0,
        sending ? 900 : 1900,
        TimeUnit.MICROSECONDS);
    Thread.sleep(WARM_UP_MILLIS);
    ages.startRecording();
    long startCpuMillis = getCpuMillis();
    Thread.sleep(durationMillis);
    System.out.printf(
        "%s%s_cores=%.2f threads=%d%n",
        sending ? "" : ages.formatSummary(),
        arguments[3],
        (double) (getCpuMillis() - startCpuMillis) / durationMillis,
        ManagementFactory.getThreadMXBean().getThreadCount());
    // The sender outlasts the receiver's measurement, which may have started later.
    Thread.sleep(sending ? 2_500 : 0);
    Runtime.getRuntime().halt(0);
  }

  private static long getCpuMillis() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
  }
}
