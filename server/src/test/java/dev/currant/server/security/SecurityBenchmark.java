package dev.currant.server.security;

import dev.currant.core.spi.PeerTransport;
import dev.currant.server.security.SecureLink.Outcome;
import dev.currant.storage.peer.PeerSockets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.FutureTask;

/** Times datagram protection and one bulk connection. journal/peer-security.md has the command. */
final class SecurityBenchmark implements SecureLink.Listener {
  private static final int DATAGRAM_COUNT = 300_000;
  private static final int FRAME_BYTES = 1 << 20;
  private static final int FRAME_COUNT = 1_000;

  private final ClusterSecret secret = new ClusterSecret(SecretFiles.createRandomKey());
  private final SecureLink sender = new SecureLink(secret, 0, 0, 1);
  private final SecureLink receiver = new SecureLink(secret, 0, 1, 0);
  private final byte[] packet = new byte[PeerTransport.MAX_PACKET_BYTES];
  private final byte[] datagram = new byte[packet.length + SecureLink.OVERHEAD_BYTES];

  public static void main(String[] arguments) throws Exception {
    for (int round = 0; round < 4; round++) {
      SecurityBenchmark benchmark = new SecurityBenchmark();
      benchmark.timeDatagrams();
      PeerTls tls = new PeerTls(List.of(benchmark.secret), "a0", Runnable::run);
      timeTransfer("plain", PeerSockets.PLAIN);
      timeTransfer("TLS", tls.createBulkSockets(List.of("a0")));
    }
  }

  @Override
  public void receivePacket(byte[] received, int length) {}

  @Override
  public void sendDatagram(int peerIndex, byte[] challenge, int length) {
    sender.receiveDatagram(challenge, length, packet, this);
  }

  private void timeDatagrams() {
    expectOutcome(sender.sealPacket(packet, 1, datagram), Outcome.STALE);
    for (int length : new int[] {150, packet.length}) {
      timeAction("seal " + length, () -> sender.sealPacket(packet, length, datagram));
      timeAction(
          "seal and open " + length,
          () -> expectOutcome(sender.sealPacket(packet, length, datagram), Outcome.ACCEPTED));
    }
    timeAction("replay", () -> expectOutcome(datagram.length, Outcome.STALE));
    ByteBuffer fields = ByteBuffer.wrap(datagram);
    fields.putLong(DatagramHeader.HEADER_BYTES, DatagramSession.getCounter(datagram) + 1);
    timeAction("copied header", () -> expectOutcome(datagram.length, Outcome.UNAUTHENTIC));
    fields.putLong(DatagramHeader.HEADER_BYTES, Long.MAX_VALUE);
    timeAction("far counter", () -> expectOutcome(datagram.length, Outcome.UNAUTHENTIC));
    datagram[DatagramHeader.SESSION_ID_OFFSET]++;
    timeAction("junk", () -> expectOutcome(datagram.length, Outcome.UNAUTHENTIC));
  }

  private void expectOutcome(int length, Outcome expected) {
    Outcome outcome = receiver.receiveDatagram(datagram, length, packet, this);
    if (outcome != expected) {
      throw new AssertionError("outcome is " + outcome + ", expected " + expected);
    }
  }

  private static void timeAction(String name, Runnable action) {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    long startNanos = threads.getCurrentThreadCpuTime();
    for (int index = 0; index < DATAGRAM_COUNT; index++) {
      action.run();
    }
    System.out.printf(
        "%s: %d ns, %d bytes allocated%n",
        name,
        (threads.getCurrentThreadCpuTime() - startNanos) / DATAGRAM_COUNT,
        (threads.getCurrentThreadAllocatedBytes() - startBytes) / DATAGRAM_COUNT);
  }

  private static void timeTransfer(String name, PeerSockets sockets) throws Exception {
    try (ServerSocket server = sockets.createServerSocket();
        Socket client = sockets.createSocket(0)) {
      server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      FutureTask<Boolean> donor = new FutureTask<>(() -> sendFrames(server), true);
      Thread.ofPlatform().start(donor);
      long startNanos = System.nanoTime();
      client.connect(server.getLocalSocketAddress());
      byte[] frame = new byte[FRAME_BYTES];
      long byteCount = 0;
      for (int index = 0; index < FRAME_COUNT; index++) {
        byteCount += client.getInputStream().readNBytes(frame, 0, FRAME_BYTES);
      }
      System.out.printf("%s: %d MB/s%n", name, 1000 * byteCount / (System.nanoTime() - startNanos));
      donor.get();
    }
  }

  private static void sendFrames(ServerSocket server) {
    try (Socket socket = server.accept()) {
      byte[] frame = new byte[FRAME_BYTES];
      for (int index = 0; index < FRAME_COUNT; index++) {
        socket.getOutputStream().write(frame);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
