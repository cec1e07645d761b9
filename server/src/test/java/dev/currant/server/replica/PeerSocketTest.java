package dev.currant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.currant.core.api.Replica;
import dev.currant.core.time.Times;
import dev.currant.server.TestCluster;
import dev.currant.server.io.Transport;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class PeerSocketTest {
  /** Several times what one system call receives, and within the default socket buffer. */
  private static final int DATAGRAM_COUNT = 100;

  private final EventLoop eventLoop = Transport.createEventLoop("peer-socket-test");
  private final CompletableFuture<Integer> countAtPoll = new CompletableFuture<>();
  private int receivedCount;

  @AfterEach
  void stopEventLoop() {
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void backlogIsReadBeforeTheNextPoll() throws Exception {
    InetSocketAddress address;
    try (DatagramSocket probe = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      address = (InetSocketAddress) probe.getLocalSocketAddress();
    }
    try (PeerSocket socket = new PeerSocket(eventLoop, address, null)) {
      ReplicaLoop loop =
          new ReplicaLoop(eventLoop, socket, new SystemClock(), countAtPoll::completeExceptionally);
      eventLoop
          .submit(
              () -> {
                loop.attachReplica(createCountingReplica());
                sendDatagrams(address);
                return null;
              })
          .get();

      assertThat(countAtPoll.get(60, TimeUnit.SECONDS)).isEqualTo(DATAGRAM_COUNT);
    }
  }

  @Test
  void groupedDatagramsArriveSinglyAtTheirOwnPeers() throws Exception {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    int[] lengths = new int[DATAGRAM_COUNT];
    Arrays.setAll(lengths, index -> index < 70 ? 50 : index % 5 == 0 ? 700 : 1_300);
    try (DatagramSocket first = new DatagramSocket(0, loopback);
        DatagramSocket second = new DatagramSocket(0, loopback);
        PeerSocket socket = new PeerSocket(eventLoop, new InetSocketAddress(loopback, 0), null)) {
      List<DatagramSocket> peers = List.of(first, second);
      socket.setPeerAddresses(
          peers.stream().map(peer -> (InetSocketAddress) peer.getLocalSocketAddress()).toList());
      eventLoop.execute(
          () -> {
            for (int index = 0; index < lengths.length; index++) {
              socket.sendPacket(index / 88, createPacket(index, lengths[index]), lengths[index]);
            }
            socket.flushPackets();
          });

      for (int index = 0; index < lengths.length; index++) {
        DatagramPacket received = new DatagramPacket(new byte[2_000], 2_000);
        peers.get(index / 88).setSoTimeout(60_000);
        peers.get(index / 88).receive(received);
        assertThat(Arrays.copyOf(received.getData(), received.getLength()))
            .isEqualTo(createPacket(index, lengths[index]));
      }
    }
  }

  /** Bug 1580. The kernel refuses a send to port 0. */
  @Test
  void failedSendSuspendsSegmentationBrieflyAndOnlyForItsPeer() throws Exception {
    InetSocketAddress invalidAddress = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (PeerSocket socket = new PeerSocket(eventLoop, invalidAddress, null)) {
      assumeThat(eventLoop.submit(() -> socket.isSegmenting(0)).get()).isTrue();
      socket.setPeerAddresses(List.of(invalidAddress, invalidAddress));
      Callable<List<Boolean>> sendGroup =
          () -> {
            socket.sendPacket(0, createPacket(0, 100), 100);
            socket.sendPacket(0, createPacket(1, 100), 100);
            socket.flushPackets();
            return List.of(socket.isSegmenting(0), socket.isSegmenting(1));
          };

      assertThat(eventLoop.submit(sendGroup).get()).containsExactly(false, true);
      TestCluster.waitUntil(
          "segmentation resumes", () -> eventLoop.submit(sendGroup).get().getFirst());
    }
  }

  private static byte[] createPacket(int index, int length) {
    byte[] packet = new byte[length];
    Arrays.fill(packet, (byte) index);
    return packet;
  }

  private static void sendDatagrams(InetSocketAddress address) throws IOException {
    try (DatagramSocket sender = new DatagramSocket()) {
      for (int index = 0; index < DATAGRAM_COUNT; index++) {
        sender.send(new DatagramPacket(new byte[1], 1, address));
      }
    }
  }

  private Replica createCountingReplica() {
    return (Replica)
        Proxy.newProxyInstance(
            Replica.class.getClassLoader(),
            new Class<?>[] {Replica.class},
            (_, method, _) -> {
              if (method.getName().equals("receivePacket")) {
                receivedCount++;
              } else if (method.getName().equals("poll") && receivedCount > 0) {
                countAtPoll.complete(receivedCount);
              }
              return Times.DISTANT_FUTURE;
            });
  }
}
