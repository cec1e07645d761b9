package dev.currant.server;

import dev.currant.protocol.SessionToken;
import dev.currant.server.config.Address;
import dev.currant.server.config.Topology;
import dev.currant.server.resp.RespWriter;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/** Sends a mix of all read and write commands to the first node of a topology. */
final class WarmUpTraffic {
  private static final long START_TIMEOUT_NANOS = 5_000_000_000L;
  private static final long TRAFFIC_NANOS = 1_500_000_000;
  private static final long POLL_NANOS = 10_000_000;
  private static final int READ_TIMEOUT_MILLIS = 5_000;
  private static final int KEY_COUNT = 512;
  private static final int PAGE_KEY_COUNT = 20;
  private static final int MAX_COMMANDS_PER_ROUND = 16;

  /** Echoed by the last command of each round; no other reply contains it. */
  private static final byte END_MARK = '!';

  private final Address address;
  private final String token;
  private final SplittableRandom random = new SplittableRandom(1);
  private final RespWriter writer = new RespWriter();
  private final byte[] replyBuffer = new byte[64 << 10];
  private final long epochOffsetNanos = System.currentTimeMillis() * 1_000_000 - System.nanoTime();

  WarmUpTraffic(Topology topology) {
    Topology.Node node = topology.nodes().getFirst();
    address = node.getAddress(node.region());
    byte[] tokenText =
        new SessionToken(topology.clusterId(), topology.regions().size()).encodeText();
    token = new String(tokenText, StandardCharsets.US_ASCII);
  }

  /** Returns the number of commands that were sent while the node was serving. */
  long sendTraffic() throws IOException {
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(READ_TIMEOUT_MILLIS);
      waitUntilServing(socket);
      long commandCount = 0;
      for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < TRAFFIC_NANOS; ) {
        for (int count = random.nextInt(MAX_COMMANDS_PER_ROUND); count >= 0; count--) {
          addCommand(createCommand());
          commandCount++;
        }
        exchangeRound(socket);
      }
      return commandCount;
    }
  }

  private void waitUntilServing(Socket socket) throws IOException {
    for (long startNanos = System.nanoTime();
        System.nanoTime() - startNanos < START_TIMEOUT_NANOS; ) {
      // Until the node serves it forwards, which opens and warms up its TLS connections.
      addCommand(List.of("TAG", "0", "CGET", createKey()));
      addCommand(List.of("PING"));
      if (exchangeRound(socket)) {
        return;
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
    throw new IOException("the temporary nodes did not start in time");
  }

  /** Untagged commands delay the end of a round, so those that wait for a disk are rare. */
  private List<String> createCommand() {
    List<String> command = new ArrayList<>();
    boolean tagged = random.nextInt(8) > 0;
    if (tagged) {
      command.addAll(List.of("TAG", Integer.toString(random.nextInt(1_000_000))));
    }
    int choice = random.nextInt(tagged ? 10 : 500);
    if (choice == 0) {
      command.addAll(
          List.of(tagged ? "CSET" : "SET", createKey(), "v".repeat(random.nextInt(300))));
    } else if (choice % 8 == 1) {
      command.addAll(tagged ? List.of("CMGET", "" + PAGE_KEY_COUNT) : List.of("MGET"));
      for (int index = 0; index < PAGE_KEY_COUNT; index++) {
        command.add(createKey());
      }
    } else {
      command.addAll(List.of(tagged ? "CGET" : "GET", createKey()));
    }
    if (tagged) {
      command.addAll(List.of("CONFIDENCE", "0.999", "DEADLINE", "1000", "SESSION", token, "LOCAL"));
      command.addAll(List.of("CLOCK", Long.toString(System.nanoTime() + epochOffsetNanos)));
      if (random.nextInt(50) == 0) {
        command.add("QUORUM");
      }
    }
    return command;
  }

  private String createKey() {
    return "warm-up-key:" + random.nextInt(KEY_COUNT);
  }

  private void addCommand(List<String> arguments) {
    writer.writeArrayHeader(arguments.size());
    arguments.forEach(writer::writeBulk);
  }

  /** Sends the added commands, reads past all untagged replies, and reports if one was a status. */
  private boolean exchangeRound(Socket socket) throws IOException {
    addCommand(List.of("ECHO", Character.toString(END_MARK)));
    socket.getOutputStream().write(writer.removeBytes(0));
    boolean statusSeen = false;
    while (true) {
      int length = socket.getInputStream().read(replyBuffer);
      if (length < 0) {
        throw new IOException("the temporary node closed the connection");
      }
      for (int index = 0; index < length; index++) {
        statusSeen |= replyBuffer[index] == '+';
        if (replyBuffer[index] == END_MARK) {
          return statusSeen;
        }
      }
    }
  }
}
