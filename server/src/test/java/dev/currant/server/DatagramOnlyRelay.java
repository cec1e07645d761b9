package dev.currant.server;

import dev.currant.server.config.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;

/** A peer address that passes datagrams on to a loopback port, and refuses TCP connections. */
final class DatagramOnlyRelay implements AutoCloseable {
  private final DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());

  DatagramOnlyRelay(int targetPort) throws IOException {
    Thread.ofPlatform().daemon().start(() -> relayDatagrams(targetPort));
  }

  Address getAddress() {
    return new Address("127.0.0.1", socket.getLocalPort());
  }

  @Override
  public void close() {
    socket.close();
  }

  private void relayDatagrams(int targetPort) {
    byte[] buffer = new byte[1 << 16];
    try {
      while (true) {
        DatagramPacket packet = new DatagramPacket(buffer, buffer.length);
        socket.receive(packet);
        packet.setPort(targetPort);
        socket.send(packet);
      }
    } catch (IOException exception) {
      if (!socket.isClosed()) {
        throw new UncheckedIOException(exception);
      }
    }
  }
}
