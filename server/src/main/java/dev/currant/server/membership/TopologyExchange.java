package dev.currant.server.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.currant.core.spi.FeatureLevel;
import dev.currant.protocol.ErrorDetails;
import dev.currant.server.config.ConfigException;
import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import dev.currant.server.resp.RespWriter;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;

/** The calling side of {@code MERGETOPOLOGY}, after which both sides know all changes. */
public final class TopologyExchange {
  private static final int MAX_LINE_BYTES = 4 << 10;

  private TopologyExchange() {}

  /** Returns a text that is equal for topologies with the same changes. */
  public static String computeDigest(Topology topology) {
    String changes =
        topology.listChangedEntries().stream()
            .map(node -> node.formatIdentity() + " " + node.removedVersion())
            .sorted()
            .collect(Collectors.joining(" "));
    return UUID.nameUUIDFromBytes((changes + topology.resharding()).getBytes(UTF_8)).toString();
  }

  /**
   * Returns whether the node knows the changes of {@code topology} and no others. Unlike the
   * exchange, this costs little at any cluster size. Any other node replies with an error.
   */
  static boolean hasSameChanges(Socket socket, Topology topology) throws IOException {
    sendCommand(socket, "MERGETOPOLOGY", computeDigest(topology));
    return readLine(socket.getInputStream()).equals("+OK");
  }

  /** Returns the line with which the node replies to {@code HEALTH}. */
  static String requestHealth(Socket socket, String clusterId) throws IOException {
    sendCommand(socket, "HEALTH", clusterId);
    return readLine(socket.getInputStream());
  }

  /** Starts to raise the lower of the two nodes' feature levels to the higher. */
  static void exchangeFeatureLevel(
      Socket socket, String clusterId, String nodeId, FeatureLevel level) throws IOException {
    sendCommand(socket, LevelReport.formatCommand(clusterId, nodeId, level.getLevel(), 0));
    level.acceptLevel(LevelReport.parseReply(readLine(socket.getInputStream())).currentLevel());
  }

  /** Sends {@code topology} on a socket that has a read timeout, and returns the node's. */
  public static Topology exchangeTopology(
      Socket socket, List<String> authCommand, Topology topology) throws IOException {
    InputStream input = new BufferedInputStream(socket.getInputStream());
    if (!authCommand.isEmpty()) {
      sendCommand(socket, authCommand.toArray(String[]::new));
      // A node without a password replies ERR, and answers the next command.
      if (readLine(input).startsWith("-WRONGPASS ")) {
        throw new IOException("the password is wrong, or the user is unknown");
      }
    }
    sendCommand(socket, "MERGETOPOLOGY", TopologyFile.formatTopology(topology));
    String header = readLine(input);
    if (!header.matches("\\$\\d{1,7}")) {
      throw new IOException("the reply to MERGETOPOLOGY is '%.300s'".formatted(header));
    }
    String text = new String(input.readNBytes(Integer.parseInt(header.substring(1))), UTF_8);
    try {
      return TopologyFile.parseTopology(text, "the reply to MERGETOPOLOGY");
    } catch (ConfigException exception) {
      throw new IOException(exception.getMessage(), exception);
    }
  }

  private static void sendCommand(Socket socket, String... command) throws IOException {
    RespWriter writer = new RespWriter();
    writer.writeArrayHeader(command.length);
    for (String argument : command) {
      writer.writeBulk(argument.getBytes(UTF_8));
    }
    socket.getOutputStream().write(writer.getBuffer(), 0, writer.getSize());
  }

  /** Reads one line of a RESP reply, without its terminator. */
  public static String readLine(InputStream input) throws IOException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0 || line.size() == MAX_LINE_BYTES) {
        throw new IOException("the reply has no line end after %d bytes".formatted(line.size()));
      }
      line.write(next);
    }
    String text = line.toString(UTF_8).strip();
    if (text.equals("-ERR " + ErrorDetails.TLS_REQUIRED)) {
      throw new IOException("the node requires TLS; give --ca-file");
    } else if (text.startsWith("-BUSY " + ErrorDetails.CONNECTION_LIMIT_PREFIX)) {
      throw new IOException(
          "the node has no free connection: " + text.substring("-BUSY ".length()));
    }
    return text;
  }
}
