package dev.currant.core.stream;

import static dev.currant.core.time.Times.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.wire.EntryRecord;
import dev.currant.core.wire.HeartbeatMode;
import dev.currant.core.wire.HoldPromise;
import dev.currant.core.wire.PacketSection;
import dev.currant.core.wire.PacketWriter;
import dev.currant.core.wire.PeerStatus;
import dev.currant.core.wire.StreamIdentity;
import dev.currant.core.wire.Watermark;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamTest {
  private static final StreamIdentity IDENTITY = new StreamIdentity(1, true, true, 1);
  private static final int RECORD_COUNT = 300;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15})
  void deliversRecordsInOrderAndWatermarksAfterThemOverUnreliableLink(long seed) {
    Random random = new Random(seed);
    List<byte[]> packets = new ArrayList<>();
    PacketWriter writer =
        new PacketWriter(
            (_, packet, length) -> {
              for (int copyCount = random.nextInt(3); copyCount > 0; copyCount--) {
                packets.add(Arrays.copyOf(packet, length));
              }
            },
            0,
            _ -> {});
    FeatureLevel featureLevel =
        FeatureLevel.createFixed(seed > 10 ? FeatureLevel.NEWEST : FeatureLevel.RELEASE_0_2);
    Pacer pacer = new Pacer(featureLevel);
    pacer.redundancy.chooseRepeats(seed > 5 ? 0.01 : 0, 100, 2, 0);
    assertThat(pacer.redundancy.usesParity()).isEqualTo(seed > 5);
    assertThat(pacer.getParityGroupSize() > 0).isEqualTo(seed > 10);
    StreamSender sender = new StreamSender(IDENTITY, pacer, new BlockCompressor(featureLevel));
    StreamReceiver receiver = new StreamReceiver(1);
    List<byte[]> sentValues = new ArrayList<>();
    List<byte[]> receivedValues = new ArrayList<>();
    long reachedClock = 0;

    for (int round = 1; round <= 2 * RECORD_COUNT; round++) {
      if (round <= RECORD_COUNT) {
        byte[] value = new byte[random.nextInt(random.nextInt(10) == 0 ? 40_000 : 400)];
        random.nextBytes(value);
        // The second half of the rounds compresses.
        Arrays.fill(value, 0, 2 * round > RECORD_COUNT ? value.length / 2 : 0, (byte) 0);
        sentValues.add(value);
        sender.appendRecord(
            new EntryRecord(round, true, false, 0, new Entry(new byte[] {1}, value, round)));
      }
      sender.sealSegment();
      long nowNanos = round * MILLISECOND;
      pacer.recordDelivery(
          new PeerStatus(
              true,
              HeartbeatMode.URGENT,
              false,
              false,
              0,
              0,
              0,
              nowNanos - 2 * MILLISECOND,
              0,
              0,
              0,
              0,
              0,
              0,
              0,
              0),
          MILLISECOND,
          nowNanos);
      sender.sendSegments(writer, nowNanos);
      writer.flushPacket();
      receiver.receiveWatermark(
          new Watermark(
              IDENTITY,
              sender.getSegmentCount(),
              sender.getSentCount(),
              0,
              0,
              new HoldPromise(0, 0, 0),
              sentValues.size(),
              0));
      Collections.shuffle(packets, random);
      for (int count = (packets.size() + 1) / 2; count > 0; count--) {
        receiveSegments(receiver, ByteBuffer.wrap(packets.removeLast()));
      }
      boolean applied = true;
      while (applied) {
        applied =
            receiver.applyNextSegment(
                record ->
                    receivedValues.add(((Entry) ((EntryRecord) record).payload()).getValue()));
      }
      Watermark reached = receiver.takeReachedWatermark();
      reachedClock = reached == null ? reachedClock : reached.clock();
      assertThat(reachedClock).isLessThanOrEqualTo(receivedValues.size());
      sender.receiveAck(receiver.createAck());
    }

    assertThat(receivedValues).containsExactlyElementsOf(sentValues);
    assertThat(reachedClock).isEqualTo(RECORD_COUNT);
    assertThat(sender.getBufferedBytes()).isZero();
  }

  private static void receiveSegments(StreamReceiver receiver, ByteBuffer packet) {
    for (PacketSection section : PacketSection.decodeSections(packet)) {
      if (section instanceof PacketSection.Parity parity) {
        receiver.receiveParity(parity.window(), parity.data());
      } else {
        receiver.receiveSegment((PacketSection.Segment) section);
      }
    }
  }
}
