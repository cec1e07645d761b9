package dev.currant.core.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.spi.PeerTransport;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PacketFragmentsTest {
  private static final int MAX_HEADER_BYTES =
      PeerTransport.MAX_PACKET_BYTES - PacketWriter.MAX_SECTION_BYTES - 1;

  private final Random random = new Random(1);
  private final PacketFragments fragments = new PacketFragments();
  private final List<byte[]> datagrams = new ArrayList<>();
  private final PeerTransport transport =
      (_, packet, length) -> datagrams.add(Arrays.copyOf(packet, length));
  private final PacketWriter writer =
      new PacketWriter(
          PacketFragments.wrapTransport(
              transport, FeatureLevel.createFixed(FeatureLevel.RELEASE_0_3)),
          0,
          buffer -> buffer.put(new byte[MAX_HEADER_BYTES]));

  @Test
  void sectionOfEverySizeArrivesInEitherFragmentOrder() {
    for (int bodyBytes = 0; bodyBytes <= PacketWriter.MAX_SECTION_BYTES; bodyBytes++) {
      datagrams.clear();
      ByteBuffer expected = sendSection(bodyBytes);

      assertThat(datagrams)
          .allMatch(datagram -> datagram.length <= PacketFragments.MAX_UNFRAGMENTED_BYTES);
      assertThat(receivePackets(datagrams)).containsExactly(expected);
      assertThat(receivePackets(datagrams.reversed())).containsExactly(expected);
    }
  }

  @Test
  void lostDuplicatedAndInterleavedFragmentsGiveOnlyCompletePackets() {
    var _ = sendSection(PacketWriter.MAX_SECTION_BYTES);
    ByteBuffer expected = sendSection(PacketWriter.MAX_SECTION_BYTES);

    assertThat(
            receivePackets(
                List.of(datagrams.get(3), datagrams.get(3), datagrams.get(0), datagrams.get(2))))
        .containsExactly(expected);
  }

  @Test
  void truncatedFragmentGivesNoPacket() {
    var _ = sendSection(PacketWriter.MAX_SECTION_BYTES);

    assertThat(receivePackets(List.of(datagrams.get(0), Arrays.copyOf(datagrams.get(1), 100))))
        .isEmpty();
  }

  @Test
  void featureLevelOneSendsNoFragment() {
    byte[] packet = new byte[PeerTransport.MAX_PACKET_BYTES];

    PacketFragments.wrapTransport(transport, FeatureLevel.createFixed(1))
        .sendPacket(0, packet, packet.length);

    assertThat(datagrams).containsExactly(packet);
  }

  /** Returns the unfragmented packet. */
  private ByteBuffer sendSection(int bodyBytes) {
    byte[] body = new byte[bodyBytes];
    random.nextBytes(body);
    writer.beginSection(Section.QUORUM_REPLY, bodyBytes).put(body);
    writer.flushPacket();
    return ByteBuffer.allocate(MAX_HEADER_BYTES + 1 + bodyBytes)
        .position(MAX_HEADER_BYTES)
        .put(Section.QUORUM_REPLY.getCode())
        .put(body)
        .flip();
  }

  private List<ByteBuffer> receivePackets(List<byte[]> received) {
    return received.stream()
        .map(datagram -> fragments.reassemblePacket(ByteBuffer.wrap(datagram)))
        .filter(Objects::nonNull)
        .toList();
  }
}
