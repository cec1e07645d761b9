package dev.currant.server;

import dev.currant.server.config.Address;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/**
 * Loopback ports that are free for TCP and UDP. They stay bound without listening, so the kernel
 * gives them to no other socket, while on Linux a listener with {@code SO_REUSEADDR} can use them.
 */
final class PortReservations implements AutoCloseable {
  private final List<Socket> sockets = new ArrayList<>();

  Address reserveAddress() throws IOException {
    Socket socket = new Socket();
    sockets.add(socket);
    socket.setReuseAddress(true);
    socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    try {
      new DatagramSocket(socket.getLocalSocketAddress()).close();
    } catch (BindException _) {
      return reserveAddress();
    }
    return new Address(socket.getLocalAddress().getHostAddress(), socket.getLocalPort());
  }

  @Override
  public void close() throws IOException {
    releasePorts();
  }

  void releasePorts() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
