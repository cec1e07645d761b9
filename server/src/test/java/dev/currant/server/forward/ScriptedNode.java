package dev.currant.server.forward;

import dev.currant.protocol.ErrorDetails;
import dev.currant.server.TestClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Accepts one connection, records its commands, and answers as {@link #mode} says. */
final class ScriptedNode implements AutoCloseable {
  enum Mode {
    ANSWER,
    REFUSE,
    /** Answers commands with UNKNOWN. */
    UNCONFIRMED,
    /** Reports DEGRADED, and answers. */
    DEGRADED,
    /** Reports DEGRADED, and answers only probes. */
    ISOLATED,
    /** Answers like a serving node with another cluster_id. */
    OTHER_CLUSTER,
    /** Answers nothing, not even probes. */
    FROZEN,
    DISCONNECT
  }

  final List<Object> commandNames = new CopyOnWriteArrayList<>();
  volatile Mode mode = Mode.ANSWER;

  /** If not null, it becomes the mode when a command other than a probe arrives. */
  volatile Mode modeAfterCommand;

  volatile List<Object> lastCommand = List.of();
  volatile long clockOffsetNanos = 1L << 60;

  private final String nodeId;
  private final ServerSocket listener;

  ScriptedNode(String nodeId, int port) throws IOException {
    this.nodeId = nodeId;
    listener = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    Thread.ofPlatform().daemon().start(this::serveConnection);
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  long getShardClock() {
    return System.nanoTime() + clockOffsetNanos;
  }

  long getLastOption(String name) {
    return Long.parseLong((String) lastCommand.get(lastCommand.indexOf(name) + 1));
  }

  private String getHealthReply() {
    return switch (mode) {
      case DEGRADED, ISOLATED -> "+DEGRADED " + getShardClock();
      default -> "+READY " + getShardClock();
    };
  }

  private void serveConnection() {
    try (listener;
        TestClient connection = new TestClient(listener.accept())) {
      while (true) {
        List<Object> command = TestClient.castList(connection.readReply());
        boolean probe = command.get(2).equals("HEALTH");
        if (!probe) {
          lastCommand = command;
          if (modeAfterCommand != null) {
            mode = modeAfterCommand;
          }
          commandNames.add(command.get(2));
        }
        if (mode == Mode.DISCONNECT && !probe) {
          return;
        }
        if (mode != Mode.FROZEN && (probe || mode != Mode.ISOLATED)) {
          String reply = mode == Mode.REFUSE && !probe ? "-UNAVAILABLE scripted" : "+" + nodeId;
          if (mode == Mode.OTHER_CLUSTER && command.size() > 3) {
            reply = probe ? "-UNAVAILABLE another cluster_id" : "-ERR another cluster's token";
          } else if (command.get(2).equals("CMGET")) {
            reply = "*2\r\n*1\r\n" + reply + "\r\n+token";
          } else if (command.get(2).equals("HEALTH")) {
            reply = getHealthReply();
          } else if (mode == Mode.UNCONFIRMED) {
            reply = "-UNKNOWN scripted";
          } else if (command.contains("BEFORE") && getLastOption("BEFORE") <= getShardClock()) {
            reply = "-UNAVAILABLE " + ErrorDetails.EXPIRED_WRITE_PREFIX + getShardClock();
          }
          connection.sendText("*2\r\n+" + command.get(1) + "\r\n" + reply + "\r\n");
        }
      }
    } catch (IOException exception) {
      // The test has ended.
    }
  }
}
