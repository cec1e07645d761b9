import dev.currant.core.spi.PeerTransport;
import dev.currant.core.stream.Pacer;
import dev.currant.core.stream.StreamReceiver;
import dev.currant.core.stream.StreamSender;
import dev.currant.core.time.PeerClock;
import dev.currant.core.time.Times;
import dev.currant.core.wire.*;
import java.nio.ByteBuffer;
import dev.currant.core.spi.Entry;
import java.util.Collection;

/** Currant's stream, driven as PacketSender and PacketReceiver drive it. */
final class DatagramEndpoint implements StreamBenchmark.Endpoint {
  private static final StreamIdentity IDENTITY = new StreamIdentity(1, true, true, 1);
  private static final long ROUND_TRIP_NANOS = 70 * Times.MILLISECOND;
  private static final EntryRecord RECORD =
      new EntryRecord(1, true, false, 0, new Entry(new byte[16], new byte[205], 1));

  private final Pacer pacer = new Pacer();
  private final StreamSender sender = new StreamSender(IDENTITY, pacer);
  private final StreamReceiver receiver = new StreamReceiver(1);
  private final PacketHeader sentHeader = new PacketHeader(3);
  private final PacketHeader receivedHeader = new PacketHeader(3);
  private final PeerClock clock = new PeerClock(2 * Times.MILLISECOND, 2 * Times.MILLISECOND);
  private final PacketWriter writer;
  private final Runnable flushAction;
  private final WatermarkAges ages;
  private final boolean singleCopy;
  private long echoNanos = Times.DISTANT_PAST;
  private long highestPacketNumber;
  private long receivedCount;

  DatagramEndpoint(
      PeerTransport transport, Runnable flushAction, WatermarkAges ages, boolean singleCopy) {
    this.flushAction = flushAction;
    this.ages = ages;
    this.singleCopy = singleCopy;
    this.writer =
        new PacketWriter(
            transport,
            0,
            buffer -> {
              sentHeader.packetNumber++;
              sentHeader.encodeTo(buffer);
            });
  }

  @Override
  public void sendHeartbeat(int writeCount, long nowNanos) {
    sentHeader.sendNanos = nowNanos;
    sentHeader.clockReport = clock.getReport(nowNanos);
    // As in the product, nothing is sent on the stream until the peer answers.
    if (receivedCount > 0) {
      for (int index = 0; index < writeCount; index++) {
        sender.appendRecord(RECORD);
      }
      sender.sealSegment();
      sender.sendSegments(writer, nowNanos);
      if (singleCopy) {
        discardCopies();
      }
      new Watermark(IDENTITY, sender.getSegmentCount(), sender.getSentCount(), nowNanos, echoNanos,
              new HoldPromise(0, 0, 0), nowNanos)
          .writeTo(writer);
    }
    new PeerStatus(true, 0, 0, echoNanos, highestPacketNumber, receivedCount, 0, 0).writeTo(writer);
    receiver.createAck().writeTo(writer);
    writer.flushPacket();
    flushAction.run();
  }

  /** The product has no switch for redundancy, so this empties the sender's queues of copies. */
  private void discardCopies() {
    try {
      var field = StreamSender.class.getDeclaredField("repeats");
      field.setAccessible(true);
      ((Collection<?>) field.get(sender)).clear();
    } catch (ReflectiveOperationException exception) {
      throw new AssertionError(exception);
    }
  }

  void receivePacket(ByteBuffer buffer) {
    receivedHeader.decodeFrom(buffer, 0);
    long nowNanos = System.nanoTime();
    clock.recordPacket(receivedHeader.sendNanos, receivedHeader.clockReport, nowNanos);
    receivedCount++;
    highestPacketNumber = Math.max(highestPacketNumber, receivedHeader.packetNumber);
    echoNanos = Math.max(echoNanos, receivedHeader.sendNanos);
    while (buffer.hasRemaining()) {
      switch (Section.decodeSection(buffer.get())) {
        case STATUS -> {
          clock.recordStatus(receivedHeader.clockReport, 0, nowNanos);
          pacer.recordDelivery(
              PeerStatus.decodeFrom(buffer),
              clock.hasOffset(nowNanos) ? clock.getRoundTripNanos() : ROUND_TRIP_NANOS,
              nowNanos);
        }
        case STREAM_ACK -> sender.receiveAck(StreamAck.decodeFrom(buffer));
        case WATERMARK -> receiver.receiveWatermark(Watermark.decodeFrom(buffer));
        case SEGMENT -> {
          buffer.getInt();
          receiver.receiveSegment(buffer.getLong(), EntryRecord.decodeBytes(buffer));
        }
        default -> throw new AssertionError("unexpected section");
      }
    }
    while (receiver.applyNextSegment(_ -> {})) {}
    Watermark reached = receiver.takeReachedWatermark();
    if (reached != null) {
      ages.recordWatermark(reached.sendNanos());
    }
  }
}
