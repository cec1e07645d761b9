package dev.currant.cluster.link;

import dev.currant.cluster.json.Json;
import dev.currant.server.config.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import tools.jackson.core.JacksonException;

/**
 * The emulator's control channel. A TCP connection carries one JSON message each way, each ended by
 * a half-close. The request lists the links to replace; the reply lists all links.
 */
public final class ControlProtocol {
  public static final int TIMEOUT_MILLIS = 5_000;
  private static final int MAX_MESSAGE_BYTES = 64 << 10;

  /** The emulator ignores a request whose {@code clusterId} is not its own. */
  public record Message(String clusterId, List<DirectedLink> links) {}

  private ControlProtocol() {}

  /** Applies {@code request} and returns the settings of all links. */
  public static List<DirectedLink> sendRequest(Address address, Message request)
      throws IOException {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(address.host(), address.port()), TIMEOUT_MILLIS);
      writeMessage(socket, request);
      return readMessage(socket).links();
    } catch (IOException exception) {
      throw new IOException(
          "the link emulator of this cluster does not answer at %s: %s"
              .formatted(address, exception.getMessage()),
          exception);
    }
  }

  public static void writeMessage(Socket socket, Message message) throws IOException {
    socket.getOutputStream().write(Json.MAPPER.writeValueAsBytes(message));
    socket.shutdownOutput();
  }

  public static Message readMessage(Socket socket) throws IOException {
    socket.setSoTimeout(TIMEOUT_MILLIS);
    byte[] bytes = socket.getInputStream().readNBytes(MAX_MESSAGE_BYTES);
    try {
      return Json.MAPPER.readValue(bytes, Message.class);
    } catch (JacksonException exception) {
      throw new IOException(
          "invalid control message: " + exception.getOriginalMessage(), exception);
    }
  }
}
