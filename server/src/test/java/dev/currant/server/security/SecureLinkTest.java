package dev.currant.server.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.PeerTransport;
import dev.currant.core.wire.ReplayWindow;
import dev.currant.server.security.SecureLink.Outcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SecureLinkTest {
  private final ClusterSecret secret = new ClusterSecret(SecretFiles.createRandomKey());
  private Endpoint sender = new Endpoint(secret, 0, 0, 1);
  private Endpoint receiver = new Endpoint(secret, 0, 1, 0);

  @Test
  void largestPacketFitsAndIsEncrypted() {
    establishSession();
    String packet = "x".repeat(PeerTransport.MAX_PACKET_BYTES);
    byte[] datagram = sender.sealText(packet);
    assertThat(datagram.length).isLessThanOrEqualTo(1400);
    assertThat(new String(datagram, ISO_8859_1)).doesNotContain("xxxxxxxx");
    assertThat(receiver.receiveBytes(datagram)).isEqualTo(Outcome.ACCEPTED);
    assertThat(receiver.packets).containsExactly(packet);
  }

  @Test
  void alteredAndTruncatedDatagramsDeliverNothingAndKeepTheSession() {
    establishSession();
    byte[] datagram = sender.sealText("payload");
    for (int bit = 0; bit < datagram.length * Byte.SIZE; bit++) {
      byte[] altered = datagram.clone();
      altered[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThat(receiver.receiveBytes(altered)).isNotEqualTo(Outcome.ACCEPTED);
    }
    for (int length = 1; length < datagram.length; length++) {
      assertThat(receiver.receiveBytes(Arrays.copyOf(datagram, length)))
          .isEqualTo(Outcome.UNAUTHENTIC);
    }
    assertThat(receiver.replies).isEmpty();
    receiver.receiveBytes(datagram);
    assertThat(receiver.packets).containsExactly("payload");
  }

  @Test
  void datagramIsValidOnlyForItsSecretShardAndDirection() {
    byte[] datagram = sender.sealText("payload");
    ClusterSecret otherSecret = new ClusterSecret(SecretFiles.createRandomKey());
    for (Endpoint other :
        List.of(
            sender,
            new Endpoint(otherSecret, 0, 1, 0),
            new Endpoint(secret, 1, 1, 0),
            new Endpoint(secret, 0, 2, 0))) {
      assertThat(other.receiveBytes(datagram)).isEqualTo(Outcome.UNAUTHENTIC);
      assertThat(other.replies).isEmpty();
    }
  }

  @Test
  void reorderedDatagramsArriveOnce() {
    establishSession();
    List<byte[]> datagrams = new ArrayList<>();
    for (int index = 0; index < 5000; index++) {
      datagrams.addAll(Collections.nCopies(2, sender.sealText("packet " + index)));
    }
    Collections.shuffle(datagrams, new Random(1));
    datagrams.forEach(receiver::receiveBytes);
    assertThat(receiver.packets).hasSize(5000).doesNotHaveDuplicates();
  }

  @Test
  void windowRefusesOldCountersAndForgetsReusedWords() {
    ReplayWindow window = new ReplayWindow();
    for (long counter = 0; counter < 3L * ReplayWindow.WINDOW_SIZE; counter += 7) {
      assertThat(window.isUnseen(counter)).isTrue();
      window.recordCounter(counter);
      long oldest = Math.max(0, counter - ReplayWindow.WINDOW_SIZE + 1);
      assertThat(window.isUnseen(oldest)).isEqualTo(oldest % 7 != 0);
      assertThat(window.isUnseen(oldest - 1)).isFalse();
      assertThat(window.isUnseen(counter - 1)).isEqualTo(counter > 0);
    }
  }

  @Test
  void datagramsMayBeReorderedAcrossAKeyChange() {
    byte[] header = new byte[DatagramHeader.HEADER_BYTES];
    DatagramSession encryptor = new DatagramSession(secret, header);
    DatagramSession decryptor = new DatagramSession(secret, header);
    long boundary = 1L << DatagramSession.EPOCH_SHIFT;
    for (long counter : new long[] {boundary - 2, boundary, boundary - 1, boundary + 1}) {
      byte[] datagram = new byte[1 + SecureLink.OVERHEAD_BYTES];
      byte[] packet = new byte[1];
      encryptor.encryptPacket(counter, new byte[] {42}, 1, datagram);
      assertThat(decryptor.decryptDatagram(datagram, datagram.length, packet)).isEqualTo(1);
      assertThat(packet).containsExactly(42);
    }
  }

  /** Two sessions with one header stand for a memory snapshot that is resumed twice. */
  @Test
  void repeatedCounterDoesNotRepeatTheKeyStream() {
    byte[] header = new byte[DatagramHeader.HEADER_BYTES];
    byte[] packet = new byte[200];
    byte[] first = new byte[packet.length + SecureLink.OVERHEAD_BYTES];
    byte[] second = first.clone();

    new DatagramSession(secret, header).encryptPacket(7, packet, packet.length, first);
    packet[0]++;
    new DatagramSession(secret, header).encryptPacket(7, packet, packet.length, second);

    assertThat(Arrays.copyOfRange(second, 100, 200))
        .isNotEqualTo(Arrays.copyOfRange(first, 100, 200));
  }

  /** After each restart, every datagram ever sent arrives again, in both directions. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void replaysAcrossRestartsDeliverNothingAndEvictNoSession(long seed) {
    Random random = new Random(seed);
    List<byte[]> datagrams = new ArrayList<>();
    List<byte[]> challenges = new ArrayList<>();
    List<String> delivered = new ArrayList<>();
    for (int round = 0; round < 20; round++) {
      if (random.nextBoolean()) {
        sender = new Endpoint(secret, 0, 0, 1);
      } else {
        receiver = new Endpoint(secret, 0, 1, 0);
      }
      for (int step = 0; step < 2; step++) {
        datagrams.add(sender.sealText(round + "/" + step));
        Collections.shuffle(datagrams, random);
        datagrams.forEach(receiver::receiveBytes);
        challenges.addAll(receiver.replies);
        receiver.replies.clear();
        Collections.shuffle(challenges, random);
        challenges.forEach(sender::receiveBytes);
      }
      datagrams.add(sender.sealText(round + "/2"));
      receiver.receiveBytes(datagrams.getLast());
      assertThat(receiver.packets).containsExactly(round + "/1", round + "/2");
      delivered.addAll(receiver.packets);
      receiver.packets.clear();
    }
    assertThat(delivered).doesNotHaveDuplicates();
  }

  @Test
  void restartedSenderUsesAnotherKeyStream() {
    byte[] first = sender.sealText("the same packet");
    byte[] second = new Endpoint(secret, 0, 0, 1).sealText("the same packet");
    int start = DatagramHeader.HEADER_BYTES + Long.BYTES;
    assertThat(Arrays.copyOfRange(first, start, start + 15))
        .isNotEqualTo(Arrays.copyOfRange(second, start, start + 15));
  }

  private void establishSession() {
    assertThat(receiver.receiveBytes(sender.sealText("first"))).isEqualTo(Outcome.STALE);
    assertThat(sender.receiveBytes(receiver.replies.removeFirst())).isEqualTo(Outcome.ACCEPTED);
    assertThat(receiver.receiveBytes(sender.sealText("second"))).isEqualTo(Outcome.ACCEPTED);
    receiver.packets.clear();
  }

  private static final class Endpoint implements SecureLink.Listener {
    final List<String> packets = new ArrayList<>();
    final List<byte[]> replies = new ArrayList<>();
    private final SecureLink link;

    Endpoint(ClusterSecret secret, int shardIndex, int localIndex, int peerIndex) {
      link = new SecureLink(secret, shardIndex, localIndex, peerIndex);
    }

    byte[] sealText(String text) {
      byte[] datagram = new byte[text.length() + SecureLink.OVERHEAD_BYTES];
      link.sealPacket(text.getBytes(ISO_8859_1), text.length(), datagram);
      return datagram;
    }

    Outcome receiveBytes(byte[] datagram) {
      return link.receiveDatagram(datagram.clone(), datagram.length, new byte[1400], this);
    }

    @Override
    public void receivePacket(byte[] packet, int length) {
      packets.add(new String(packet, 0, length, ISO_8859_1));
    }

    @Override
    public void sendDatagram(int peerIndex, byte[] datagram, int length) {
      replies.add(Arrays.copyOf(datagram, length));
    }
  }
}
