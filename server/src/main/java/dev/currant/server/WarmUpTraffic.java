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

/**
 * Sends a mix of all read and write commands to the first node of shard 0, and through that of
 * shard 1.
 */
final class WarmUpTraffic {
  private static final long START_TIMEOUT_NANOS = 30_000_000_000L;
  private static final long MIN_TRAFFIC_NANOS = 1_500_000_000;

  /** Reached only on a starved machine, where interpreted code would miss deadlines. */
  private static final long MAX_TRAFFIC_NANOS = 20_000_000_000L;

  /** About four times the calls after which the JIT compiler optimizes a method. */
  private static final long MIN_COMMAND_COUNT = 20_000;

  /** Several readable sockets take other code than one does. */
  private static final int CONNECTION_COUNT = 4;

  private static final long POLL_NANOS = 10_000_000;
  private static final int READ_TIMEOUT_MILLIS = 15_000;
  private static final int KEY_COUNT = 512;
  private static final int UPDATED_KEY_COUNT = 8;
  private static final int MAX_VALUE_BYTES = 300;

  /** Takes many datagrams. */
  private static final int MAX_LARGE_VALUE_BYTES = 64 << 10;

  /** Together they exceed the MiB of values from which the row cache trains a symbol table. */
  private static final int TRAINING_VALUE_COUNT = 640;

  private static final int TRAINING_VALUE_BYTES = 2048;

  private static final int PAGE_KEY_COUNT = 20;
  private static final int MAX_COMMANDS_PER_ROUND = 16;

  /** Echoed by the last command of each round; no other reply contains it. */
  private static final byte END_MARK = '!';

  private final Address address;
  private final Address forwarderAddress;
  private final String token;
  private final SplittableRandom random = new SplittableRandom(1);
  private final RespWriter writer = new RespWriter();
  private final byte[] replyBuffer = new byte[64 << 10];
  private final long epochOffsetNanos = System.currentTimeMillis() * 1_000_000 - System.nanoTime();

  WarmUpTraffic(Topology topology) {
    Topology.Node node = topology.nodes().getFirst();
    address = node.getAddress(node.region());
    forwarderAddress = topology.listMembers(1).getFirst().getAddress(node.region());
    byte[] tokenText =
        new SessionToken(topology.clusterId(), topology.regions().size()).encodeText();
    token = new String(tokenText, StandardCharsets.US_ASCII);
  }

  /** Returns the number of commands that were sent while the node was serving. */
  long sendTraffic() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try (Socket writeSocket = new Socket(address.host(), address.port());
        Socket forwarderSocket = new Socket(forwarderAddress.host(), forwarderAddress.port())) {
      forwarderSocket.setTcpNoDelay(true);
      while (sockets.size() < CONNECTION_COUNT) {
        sockets.add(new Socket(address.host(), address.port()));
        sockets.getLast().setTcpNoDelay(true);
        sockets.getLast().setSoTimeout(READ_TIMEOUT_MILLIS);
      }
      waitUntilServing(sockets.getFirst());
      sendTrainingValues(writeSocket);
      long commandCount = 0;
      long startNanos = System.nanoTime();
      while (needsMoreTraffic(commandCount, System.nanoTime() - startNanos)) {
        commandCount += runRound(sockets.subList(0, 1 + random.nextInt(CONNECTION_COUNT)));
        addCommand(List.of("SET", createKey(), createValue()));
        sendWithoutWaiting(writeSocket);
        for (int count = random.nextInt(1, 4); count > 0; count--, commandCount++) {
          addCommand(
              createCommand().stream().filter(argument -> !argument.equals("LOCAL")).toList());
        }
        sendWithoutWaiting(forwarderSocket);
      }
      return commandCount;
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  static boolean needsMoreTraffic(long commandCount, long elapsedNanos) {
    return elapsedNanos
        < (commandCount < MIN_COMMAND_COUNT ? MAX_TRAFFIC_NANOS : MIN_TRAFFIC_NANOS);
  }

  private void sendTrainingValues(Socket socket) throws IOException {
    for (int index = 0; index < TRAINING_VALUE_COUNT; index++) {
      addCommand(List.of("SET", formatKey(KEY_COUNT + index), "v".repeat(TRAINING_VALUE_BYTES)));
    }
    sendWithoutWaiting(socket);
  }

  /** Waiting for the replies would delay the next round. */
  private void sendWithoutWaiting(Socket socket) throws IOException {
    socket.getOutputStream().write(writer.removeBytes(0));
    socket.getInputStream().skipNBytes(socket.getInputStream().available());
  }

  /** Returns the number of commands. Most sockets get few, so that code per packet runs often. */
  private int runRound(List<Socket> sockets) throws IOException {
    int commandCount = 0;
    for (Socket socket : sockets) {
      int count = random.nextInt(random.nextInt(4) == 0 ? MAX_COMMANDS_PER_ROUND : 3);
      for (int index = 0; index < count; index++) {
        addCommand(createCommand());
      }
      commandCount += count;
      sendRound(socket);
    }
    for (Socket socket : sockets) {
      receiveRound(socket);
    }
    return commandCount;
  }

  private void waitUntilServing(Socket socket) throws IOException {
    for (long startNanos = System.nanoTime();
        System.nanoTime() - startNanos < START_TIMEOUT_NANOS; ) {
      // Until the node serves it forwards, which opens and warms up its TLS connections.
      addCommand(List.of("TAG", "0", "CGET", createKey()));
      addCommand(List.of("PING"));
      sendRound(socket);
      if (receiveRound(socket)) {
        return;
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
    throw new IOException("the temporary nodes did not start in time");
  }

  private List<String> createCommand() {
    return random.nextInt(4) == 0 ? createUntaggedRead() : createTaggedCommand();
  }

  /**
   * An untagged read that waits delays the end of its round, so it avoids the hot key and misses.
   */
  private List<String> createUntaggedRead() {
    boolean isPage = random.nextInt(8) == 0;
    List<String> command = new ArrayList<>(List.of(isPage ? "MGET" : "GET"));
    for (int index = 0; index < (isPage ? PAGE_KEY_COUNT : 1); index++) {
      command.add(random.nextInt(50) == 0 ? createKey() : formatKey(random.nextInt(1, KEY_COUNT)));
    }
    return command;
  }

  private List<String> createTaggedCommand() {
    List<String> command = new ArrayList<>(List.of("TAG", "" + random.nextInt(1_000_000)));
    // As with the Java client, consecutive commands often have equal options.
    long clock = (System.nanoTime() + epochOffsetNanos) / 100_000 * 100_000;
    int choice = random.nextInt(100);
    if (choice == 0) {
      command.addAll(List.of("LEASE", "LOCAL", "CLOCK", "" + clock));
      return command;
    } else if (choice < 15) {
      addWrite(command);
      command.addAll(List.of("AFTER", "0", "BEFORE", "" + (Long.MAX_VALUE - 1)));
    } else if (choice < 20) {
      command.addAll(createUpdate());
      command.addAll(List.of("REQUESTID", "" + random.nextLong(1, Long.MAX_VALUE)));
      command.addAll(List.of("AFTER", "0", "BEFORE", "" + (Long.MAX_VALUE - 1)));
    } else if (choice < 30) {
      command.addAll(List.of("CMGET", "" + PAGE_KEY_COUNT));
      for (int index = 0; index < PAGE_KEY_COUNT; index++) {
        command.add(createKey());
      }
    } else {
      command.addAll(List.of("CGET", choice < 90 ? createKey() : createUpdatedKey()));
      if (choice < 33) {
        command.addAll(choice == 30 ? List.of("QUORUM") : List.of("CONFIDENCE", "0.99"));
      }
    }
    command.addAll(List.of("DEADLINE", "1000", "LOCAL", "CLOCK", "" + clock));
    command.addAll(List.of("SESSION", token));
    return command;
  }

  private void addWrite(List<String> command) {
    if (random.nextInt(100) > 0) {
      command.addAll(List.of("CSET", createKey(), createValue()));
      return;
    }
    command.addAll(List.of("CMSET", "" + PAGE_KEY_COUNT));
    for (int index = 0; index < PAGE_KEY_COUNT; index++) {
      command.addAll(List.of(createKey(), createValue()));
    }
    command.add("BULK");
  }

  /** Counters with and without stock, hashes, and keys that expire. */
  private List<String> createUpdate() {
    String suffix = "" + random.nextInt(UPDATED_KEY_COUNT);
    return switch (random.nextInt(8)) {
      case 0 -> List.of("CINCRBY", "counter:" + suffix, "4");
      case 1 -> List.of("CUPDATE", "4", "HSET", "hash:" + suffix, "price", "" + random.nextInt());
      case 2 -> List.of("CINCRBY", "hash:" + suffix, "1", "FIELD", "stock");
      case 3 -> List.of("CUPDATE", "4", "PSETEX", "expiring:" + suffix, "200", createValue());
      default -> List.of("CINCRBY", "counter:" + suffix, "-1", "MIN", "0");
    };
  }

  private String createUpdatedKey() {
    return List.of("counter:", "hash:", "expiring:").get(random.nextInt(3))
        + random.nextInt(UPDATED_KEY_COUNT);
  }

  /** The training values have no digits, so some values need escape codes or do not compress. */
  private String createValue() {
    int length = random.nextInt(random.nextInt(100) == 0 ? MAX_LARGE_VALUE_BYTES : MAX_VALUE_BYTES);
    return "0123456789".repeat(random.nextInt(4) == 0 ? random.nextInt(1, 4) : 0)
        + "v".repeat(length);
  }

  /** Includes one hot key, whose writes overlap, and keys that miss the row cache. */
  private String createKey() {
    int choice = random.nextInt(100);
    return formatKey(choice < 10 ? 0 : random.nextInt(choice < 98 ? KEY_COUNT : Integer.MAX_VALUE));
  }

  private static String formatKey(int index) {
    // Hashing takes whole words and the remaining bytes through different code.
    return "warm-up-key:".repeat(index % 3) + index;
  }

  private void addCommand(List<String> arguments) {
    writer.writeArrayHeader(arguments.size());
    arguments.forEach(writer::writeBulk);
  }

  private void sendRound(Socket socket) throws IOException {
    addCommand(List.of("ECHO", Character.toString(END_MARK)));
    socket.getOutputStream().write(writer.removeBytes(0));
  }

  /** Reads past all untagged replies of a round, and reports if one was a status. */
  private boolean receiveRound(Socket socket) throws IOException {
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
