package dev.currant.core.stream;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.time.PeerClock;
import dev.currant.core.time.Times;
import dev.currant.core.wire.EntryRecord;
import dev.currant.core.wire.HeartbeatMode;
import dev.currant.core.wire.HoldPromise;
import dev.currant.core.wire.PacketHeader;
import dev.currant.core.wire.PacketSection;
import dev.currant.core.wire.PacketWriter;
import dev.currant.core.wire.PeerStatus;
import dev.currant.core.wire.StreamAck;
import dev.currant.core.wire.StreamIdentity;
import dev.currant.core.wire.Watermark;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Random;
import java.util.function.LongPredicate;
import java.util.function.LongToDoubleFunction;

/** One stream over a link with a 70 ms round trip, loss and a tail-drop queue, in virtual time. */
final class LinkSimulation {
  private static final long DELAY_NANOS = 35 * MILLISECOND;
  private static final long MAX_QUEUE_NANOS = 50 * MILLISECOND;
  private static final long LATE_AGE_NANOS = DELAY_NANOS + 10 * MILLISECOND;
  private static final StreamIdentity IDENTITY = new StreamIdentity(1, true, true, 1);
  private static final EntryRecord RECORD =
      new EntryRecord(1, true, false, 0, new Entry(new byte[16], new byte[205], 1));

  private record Packet(long arrivalNanos, ByteBuffer bytes) {}

  private record Reply(long sendNanos, long clockReport, PeerStatus status, StreamAck ack) {}

  final Pacer pacer;

  /** Whether a packet sent at the given time is lost. */
  LongPredicate lossModel = _ -> false;

  double bytesPerSecond = 125e6;

  /** The records that are appended at once, every second. */
  int burstRecordCount;

  int heartbeatMillis = 1;

  /** The rate of another flow that shares the link's queue, at the given time. */
  LongToDoubleFunction crossTraffic = _ -> 0;

  private final StreamSender sender;
  private final StreamReceiver receiver = new StreamReceiver(1);
  private final PeerClock senderClock = new PeerClock(2 * MILLISECOND, 2 * MILLISECOND);
  private final PeerClock receiverClock = new PeerClock(2 * MILLISECOND, 2 * MILLISECOND);
  private final PacketHeader sentHeader = new PacketHeader(3);
  private final PacketHeader receivedHeader = new PacketHeader(3);
  private final PacketWriter writer = new PacketWriter(this::sendPacket, 0, this::writeHeader);
  private final ArrayDeque<Packet> packets = new ArrayDeque<>();
  private final ArrayDeque<Reply> replies = new ArrayDeque<>();
  private final Random random;
  private long nowNanos = SECOND;
  private long nextWriteNanos = nowNanos;
  private long busyUntilNanos;
  private long receivedCount;
  private long watermarkSendNanos = Times.DISTANT_PAST;

  LinkSimulation(Random random, int featureLevel) {
    this.pacer = new Pacer(FeatureLevel.createFixed(featureLevel));
    // The records are equal, so compression would leave the link almost idle.
    this.sender =
        new StreamSender(
            IDENTITY,
            pacer,
            new BlockCompressor(FeatureLevel.createFixed(FeatureLevel.RELEASE_0_2)));
    this.random = random;
  }

  /** Returns the share of time for which the newest watermark was more than 10 ms late. */
  double measureLateShare(int writesPerSecond, int durationSeconds) {
    int lateCount = 0;
    for (int step = 0; step < 1_000 * durationSeconds; step++) {
      nowNanos += MILLISECOND;
      while (nextWriteNanos < nowNanos) {
        nextWriteNanos += (long) (random.nextExponential() * SECOND / writesPerSecond);
        sender.appendRecord(RECORD);
      }
      for (int count = nowNanos % SECOND == 0 ? burstRecordCount : 0; count > 0; count--) {
        sender.appendRecord(RECORD);
      }
      if (busyUntilNanos <= nowNanos + MAX_QUEUE_NANOS) {
        double crossShare = crossTraffic.applyAsDouble(nowNanos) / bytesPerSecond;
        busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + (long) (crossShare * MILLISECOND);
      }
      receiveReplies();
      if (step % heartbeatMillis == 0) {
        sendHeartbeat();
      }
      receivePackets();
      lateCount += nowNanos - watermarkSendNanos > LATE_AGE_NANOS ? 1 : 0;
    }
    return lateCount / (1_000.0 * durationSeconds);
  }

  long getSentPacketCount() {
    return sentHeader.packetNumber;
  }

  private void receiveReplies() {
    while (!replies.isEmpty() && replies.element().sendNanos() + DELAY_NANOS <= nowNanos) {
      Reply reply = replies.remove();
      senderClock.recordPacket(reply.sendNanos(), reply.clockReport(), nowNanos);
      senderClock.recordStatus(reply.clockReport(), 0, 0, nowNanos);
      pacer.recordDelivery(
          reply.status(),
          senderClock.hasOffset(nowNanos) ? senderClock.getRoundTripNanos() : 2 * DELAY_NANOS,
          nowNanos);
      sender.receiveAck(reply.ack());
    }
  }

  private void sendHeartbeat() {
    sender.sealSegment();
    sender.sendSegments(writer, nowNanos);
    HoldPromise promise = new HoldPromise(0, 0, 0);
    new Watermark(
            IDENTITY, sender.getSegmentCount(), sender.getSentCount(), nowNanos, 0, promise, 1, 0)
        .writeTo(writer);
    writer.flushPacket();
  }

  private void writeHeader(ByteBuffer buffer) {
    sentHeader.packetNumber++;
    sentHeader.sendNanos = nowNanos;
    sentHeader.encodeTo(buffer);
  }

  private void sendPacket(int replicaIndex, byte[] bytes, int length) {
    if (busyUntilNanos > nowNanos + MAX_QUEUE_NANOS) {
      return;
    }
    busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + (long) (length * SECOND / bytesPerSecond);
    if (!lossModel.test(nowNanos)) {
      packets.add(
          new Packet(busyUntilNanos + DELAY_NANOS, ByteBuffer.wrap(Arrays.copyOf(bytes, length))));
    }
  }

  private void receivePackets() {
    while (!packets.isEmpty() && packets.element().arrivalNanos() <= nowNanos) {
      receivePacket(packets.remove().bytes());
    }
    boolean applied = true;
    while (applied) {
      applied = receiver.applyNextSegment(_ -> {});
    }
    Watermark reached = receiver.takeReachedWatermark();
    watermarkSendNanos = reached == null ? watermarkSendNanos : reached.sendNanos();
    PeerStatus status =
        new PeerStatus(
            true,
            HeartbeatMode.URGENT,
            false,
            false,
            0,
            0,
            0,
            receivedHeader.sendNanos,
            0,
            0,
            0,
            receivedHeader.packetNumber,
            receivedCount,
            0,
            0,
            0);
    replies.add(
        new Reply(nowNanos, receiverClock.getReport(nowNanos), status, receiver.createAck()));
  }

  private void receivePacket(ByteBuffer buffer) {
    receivedCount++;
    receivedHeader.decodeFrom(buffer, 0);
    receiverClock.recordPacket(receivedHeader.sendNanos, 0, nowNanos);
    for (PacketSection section : PacketSection.decodeSections(buffer)) {
      if (section instanceof Watermark watermark) {
        receiver.receiveWatermark(watermark);
      } else if (section instanceof PacketSection.Parity parity) {
        receiver.receiveParity(parity.window(), parity.data());
      } else {
        receiver.receiveSegment((PacketSection.Segment) section);
      }
    }
  }
}
