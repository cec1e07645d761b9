package dev.currant.cluster.emulator;

import dev.currant.cluster.link.ControlProtocol;
import dev.currant.server.config.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** The emulator's side of {@link ControlProtocol}. */
public final class ControlServer {
  /** Adds the routes of new nodes. It runs before each reply. */
  public interface RouteUpdater {
    void updateRoutes() throws IOException;
  }

  private ControlServer() {}

  /** Serves one request at a time on the calling thread, until the listening socket fails. */
  public static void serveRequests(
      Address address, String clusterId, LinkEmulator emulator, RouteUpdater routeUpdater)
      throws IOException {
    try (ServerSocket listener = new ServerSocket()) {
      listener.bind(new InetSocketAddress(address.host(), address.port()));
      while (true) {
        serveRequest(listener.accept(), clusterId, emulator, routeUpdater);
      }
    }
  }

  private static void serveRequest(
      Socket socket, String clusterId, LinkEmulator emulator, RouteUpdater routeUpdater) {
    try (socket) {
      ControlProtocol.Message request = ControlProtocol.readMessage(socket);
      if (!request.clusterId().equals(clusterId)) {
        throw new IOException("its cluster_id is not " + clusterId);
      }
      routeUpdater.updateRoutes();
      request.links().forEach(emulator::changeLink);
      ControlProtocol.writeMessage(
          socket, new ControlProtocol.Message(clusterId, emulator.listLinks()));
    } catch (IOException | RuntimeException exception) {
      System.err.println("refused a control request: " + exception);
    }
  }
}
