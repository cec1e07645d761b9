package dev.currant.server;

import dev.currant.server.config.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/** Loopback ports for one test. A socket on the first keeps concurrent tests out of the range. */
final class PortRange implements AutoCloseable {
  /** Below the ephemeral range, so that no outgoing connection takes a stopped node's port. */
  private static final int FIRST_PORT = 3_000;

  private static final int PORTS_PER_RANGE = 100;
  private static final int RANGE_COUNT = 40;
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final ServerSocket reservation;
  private int usedPortCount = 1;

  private PortRange(ServerSocket reservation) {
    this.reservation = reservation;
  }

  static PortRange reserveRange() throws IOException {
    int firstIndex = ThreadLocalRandom.current().nextInt(RANGE_COUNT);
    for (int offset = 0; offset < RANGE_COUNT; offset++) {
      int port = FIRST_PORT + (firstIndex + offset) % RANGE_COUNT * PORTS_PER_RANGE;
      try {
        return new PortRange(new ServerSocket(port, 1, LOOPBACK));
      } catch (BindException _) {
        // Another test has this range.
      }
    }
    throw new IOException("all " + RANGE_COUNT + " port ranges are reserved");
  }

  Address findFreeAddress() throws IOException {
    while (usedPortCount < PORTS_PER_RANGE) {
      int port = reservation.getLocalPort() + usedPortCount++;
      try (var _ = new ServerSocket(port, 1, LOOPBACK);
          var _ = new DatagramSocket(port, LOOPBACK)) {
        return new Address("127.0.0.1", port);
      } catch (BindException _) {
        // Another program uses this port.
      }
    }
    throw new IOException("no free port after " + reservation.getLocalPort());
  }

  @Override
  public void close() {
    try {
      reservation.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
