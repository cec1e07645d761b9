import io.aeron.Aeron;
import io.aeron.FragmentAssembler;
import io.aeron.Publication;
import io.aeron.Subscription;
import io.aeron.driver.MediaDriver;
import io.aeron.driver.ThreadingMode;
import java.util.ArrayDeque;
import org.agrona.concurrent.BackoffIdleStrategy;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.UnsafeBuffer;

/** An embedded Aeron driver, with a window and retransmission timers sized for the link. */
final class AeronTransport {
  private static final String CHANNEL = "aeron:udp?endpoint=10.0.0.2:21000|term-length=16m";

  private record Heartbeat(int writeCount, long sendNanos) {}

  /** With {@code sharedThread}, the driver has one thread instead of its default three. */
  static StreamBenchmark.Endpoint openStream(boolean sending, WatermarkAges ages, boolean sharedThread) {
    MediaDriver driver =
        MediaDriver.launchEmbedded(
            new MediaDriver.Context()
                .aeronDirectoryName(System.getenv("AERON_DIRECTORY") + "/" + sending)
                .threadingMode(sharedThread ? ThreadingMode.SHARED : ThreadingMode.DEDICATED)
                .socketRcvbufLength(4 << 20).socketSndbufLength(4 << 20).initialWindowLength(4 << 20));
    Aeron aeron = Aeron.connect(new Aeron.Context().aeronDirectoryName(driver.aeronDirectoryName()));
    if (!sending) {
      Subscription subscription = aeron.addSubscription(CHANNEL, 1);
      var assembler = new FragmentAssembler((buffer, offset, _, _) -> ages.recordWatermark(buffer.getLong(offset)));
      IdleStrategy idleStrategy = new BackoffIdleStrategy();
      Thread.ofPlatform().start(() -> {
        while (true) {
          idleStrategy.idle(subscription.poll(assembler, 256));
        }
      });
      return (_, _) -> {};
    }
    Publication publication = aeron.addExclusivePublication(CHANNEL, 1);
    UnsafeBuffer buffer = new UnsafeBuffer(new byte[2 << 20]);
    ArrayDeque<Heartbeat> backlog = new ArrayDeque<>();
    return (writeCount, nowNanos) -> {
      if (publication.isConnected()) {
        backlog.add(new Heartbeat(writeCount, nowNanos));
      }
      for (Heartbeat next; (next = backlog.peek()) != null; backlog.remove()) {
        buffer.putLong(0, next.sendNanos());
        if (publication.offer(buffer, 0, 8 + next.writeCount() * StreamBenchmark.WRITE_BYTES) < 0) {
          return;
        }
      }
    };
  }
}
