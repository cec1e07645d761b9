package dev.currant.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.server.config.Address;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class PortReservationsTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void reservedPortAcceptsANodeButNoOutgoingConnection() throws IOException {
    try (PortReservations ports = new PortReservations();
        Socket outgoing = new Socket()) {
      Address reserved = ports.reserveAddress();
      InetSocketAddress address = new InetSocketAddress(reserved.host(), reserved.port());

      assertThatThrownBy(() -> outgoing.bind(address)).isInstanceOf(BindException.class);
      new ServerSocket(address.getPort(), 1, address.getAddress()).close();
      new DatagramSocket(address).close();
    }
  }
}
