package dev.currant.server.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.fuzz.Fuzzer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Two links whose network loses, repeats, reorders, reflects and mutates datagrams, across
 * restarts.
 */
final class SecureLinkFuzzTest {
  private static final int NONCE_END = DatagramHeader.HEADER_BYTES + Long.BYTES;

  @Test
  void packetsArriveAtMostOnceAndTheLinkRecoversInOneRoundTrip() {
    Fuzzer.runCases(
        300,
        random -> {
          Network network = new Network();
          for (int step = 0; step < 300; step++) {
            int index = random.nextInt(2);
            int choice = random.nextInt(40);
            if (choice == 0) {
              network.restartLink(index);
            } else if (choice < 12 || network.datagrams.isEmpty()) {
              network.sendPacket(index);
            } else {
              int count = network.datagrams.size();
              byte[] datagram =
                  network.datagrams.get(
                      count
                          - 1
                          - random.nextInt(random.nextBoolean() ? count : Math.min(3, count)));
              network.deliverDatagram(
                  index, choice < 18 ? Fuzzer.mutateBytes(random, datagram) : datagram);
            }
          }
          for (int index = 0; index < 2; index++) {
            network.deliverDatagram(1 - index, network.sendPacket(index));
            network.deliverDatagram(index, network.datagrams.getLast());
            assertThat(network.deliverDatagram(1 - index, network.sendPacket(index)))
                .isEqualTo(SecureLink.Outcome.ACCEPTED);
          }
        });
  }

  private static final class Network implements SecureLink.Listener {
    /** All that was ever sent. */
    final List<byte[]> datagrams = new ArrayList<>();

    private final ClusterSecret secret = new ClusterSecret(new byte[ClusterSecret.KEY_BYTES]);
    private final SecureLink[] links = new SecureLink[2];
    private final Set<String> undeliveredPackets = new HashSet<>();
    private final Set<String> usedNonces = new HashSet<>();
    private int receiverIndex;

    Network() {
      restartLink(0);
      restartLink(1);
    }

    void restartLink(int index) {
      links[index] = new SecureLink(secret, 0, index, 1 - index);
    }

    byte[] sendPacket(int senderIndex) {
      String text = (1 - senderIndex) + " gets " + datagrams.size();
      byte[] datagram = new byte[text.length() + SecureLink.OVERHEAD_BYTES];
      links[senderIndex].sealPacket(text.getBytes(ISO_8859_1), text.length(), datagram);
      assertThat(usedNonces.add(new String(datagram, 0, NONCE_END, ISO_8859_1)))
          .as("the key and nonce are new")
          .isTrue();
      undeliveredPackets.add(text);
      datagrams.add(datagram);
      return datagram;
    }

    SecureLink.Outcome deliverDatagram(int index, byte[] datagram) {
      receiverIndex = index;
      return SecureLink.getSenderIndex(datagram, datagram.length) < 0
          ? SecureLink.Outcome.UNAUTHENTIC
          : links[index].receiveDatagram(
              datagram.clone(), datagram.length, new byte[datagram.length], this);
    }

    @Override
    public void receivePacket(byte[] packet, int length) {
      String text = new String(packet, 0, length, ISO_8859_1);
      assertThat(text).startsWith(receiverIndex + " gets ");
      assertThat(undeliveredPackets.remove(text)).as("'%s' was sent and is new", text).isTrue();
    }

    @Override
    public void sendDatagram(int peerIndex, byte[] datagram, int length) {
      datagrams.add(Arrays.copyOf(datagram, length));
    }
  }
}
