package dev.currant.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.protocol.SessionToken;
import dev.currant.protocol.Versions;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** A scripted RESP server. It answers HEALTH, AUTH and TOPOLOGY, and hands other commands over. */
public final class FakeNode implements AutoCloseable {
  public final BlockingQueue<Command> commands = new LinkedBlockingQueue<>();
  public volatile Consumer<Command> handler = commands::add;
  public volatile String probeReply = "+READY\r\n";
  public volatile long probeDelayMillis;
  final AtomicLong highestClientVersion = new AtomicLong();
  volatile String probeSuffix = "";
  volatile String clusterId = FakeCluster.CLUSTER_ID;

  private final FakeCluster cluster;
  private final int regionIndex;
  private final ServerSocket listener = new ServerSocket();
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> acceptEnded = new CompletableFuture<>();
  private volatile CompletableFuture<Void> resumed = CompletableFuture.completedFuture(null);

  /** A tagged command that the test has yet to answer. */
  public final class Command {
    public final List<String> arguments;
    final Socket socket;
    private final String tag;

    Command(Socket socket, List<String> taggedArguments) {
      this.socket = socket;
      this.tag = taggedArguments.get(1);
      this.arguments = taggedArguments.subList(2, taggedArguments.size());
    }

    public String getKey() {
      return arguments.get(1);
    }

    public String getOption(String name) {
      return arguments.get(arguments.indexOf(name) + 1);
    }

    void replyRaw(String reply) {
      writeText(socket, encodeArray(encodeBulk(tag), reply));
    }

    public void replyError(String message) {
      replyRaw("-" + message + "\r\n");
    }

    /** Replies to CGET. The version is also this region's clock in the token. */
    public void replyValue(String value, long version) {
      replyRaw("*5\r\n" + encodeItemFields(value, version) + encodeToken(version));
    }

    void replyItems(long clock, String... items) {
      replyRaw(encodeArray(encodeArray(items), encodeToken(clock)));
    }

    public void replyCommitted(long version) {
      replyRaw(encodeArray(encodeBulk(Versions.formatVersion(version)), encodeToken(version)));
    }

    private String encodeToken(long clock) {
      SessionToken token = new SessionToken(FakeCluster.CLUSTER_ID, cluster.regionCount);
      token.mergeClock(regionIndex, clock);
      return encodeBulk(new String(token.encodeText(), ISO_8859_1));
    }
  }

  FakeNode(FakeCluster cluster, int regionIndex) throws IOException {
    this.cluster = cluster;
    this.regionIndex = regionIndex;
    listener.setReceiveBufferSize(64 << 10);
    listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 2000);
    startThread(this::acceptConnections);
  }

  static String encodeBulk(String text) {
    return text == null ? "$-1\r\n" : "$" + text.length() + "\r\n" + text + "\r\n";
  }

  static String encodeArray(String... elements) {
    return "*" + elements.length + "\r\n" + String.join("", elements);
  }

  public static String encodeItem(String value, long version) {
    return "*4\r\n" + encodeItemFields(value, version);
  }

  private static String encodeItemFields(String value, long version) {
    return encodeBulk(value)
        + encodeBulk(Versions.formatVersion(version))
        + encodeBulk("0.9995")
        + encodeBulk("estimate");
  }

  public static long getShardClock() {
    return (1L << 60) + System.nanoTime();
  }

  int getPort() {
    return listener.getLocalPort();
  }

  /** Returns the number of connections ever accepted. */
  int getAcceptedCount() {
    return sockets.size();
  }

  public Command takeCommand() throws InterruptedException {
    Command command = commands.poll(20, TimeUnit.SECONDS);
    assertThat(command).as("a command at the node in region %d", regionIndex).isNotNull();
    return command;
  }

  /** Stops reading and answering, like SIGSTOP: the sockets stay open. */
  public void freezeNode() {
    resumed = new CompletableFuture<>();
  }

  void resumeNode() {
    resumed.complete(null);
  }

  void dropConnections() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    // The port accepts connections until the blocked accept call has returned.
    acceptEnded.join();
    dropConnections();
    resumeNode();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        socket.setTcpNoDelay(true);
        sockets.add(socket);
        startThread(() -> serveConnection(socket));
      }
    } catch (IOException exception) {
      acceptEnded.complete(null);
    }
  }

  private void serveConnection(Socket socket) {
    try (socket) {
      InputStream input = new BufferedInputStream(socket.getInputStream());
      boolean authenticated = cluster.password == null;
      while (true) {
        List<String> arguments = readCommand(input);
        resumed.join();
        if (arguments.isEmpty()) {
          continue;
        }
        if (arguments.get(0).equals("AUTH")) {
          authenticated = arguments.get(1).equals(cluster.password);
          writeText(socket, authenticated ? "+OK\r\n" : "-WRONGPASS invalid password\r\n");
        } else if (!authenticated) {
          writeText(socket, "-NOAUTH authentication required\r\n");
        } else if (arguments.get(0).equals("TOPOLOGY")) {
          String region = arguments.size() > 1 ? arguments.get(1) : "r" + regionIndex;
          writeText(socket, cluster.encodeTopology(region));
        } else if (arguments.get(2).equals("HEALTH")) {
          Command probe = new Command(socket, arguments);
          if (probeDelayMillis > 0) {
            Thread.sleep(probeDelayMillis);
          }
          highestClientVersion.accumulateAndGet(Long.parseLong(arguments.get(4)), Math::max);
          boolean isForeign = arguments.size() > 3 && !arguments.get(3).equals(clusterId);
          String reply = isForeign ? "-UNAVAILABLE another cluster_id\r\n" : probeReply;
          probe.replyRaw(
              reply.startsWith("+")
                  ? reply.strip()
                      + " "
                      + getShardClock()
                      + " "
                      + cluster.topologyVersion
                      + probeSuffix
                      + "\r\n"
                  : reply);
        } else {
          handler.accept(new Command(socket, arguments));
        }
      }
    } catch (IOException | UncheckedIOException | InterruptedException exception) {
      // The connection was closed.
    }
  }

  private static List<String> readCommand(InputStream input) throws IOException {
    List<String> arguments = new ArrayList<>();
    for (int remaining = readHeader(input); remaining > 0; remaining--) {
      arguments.add(new String(input.readNBytes(readHeader(input)), ISO_8859_1));
      input.skipNBytes(2);
    }
    return arguments;
  }

  private static int readHeader(InputStream input) throws IOException {
    input.skipNBytes(1);
    int number = 0;
    for (int digit = input.read(); digit >= '0'; digit = input.read()) {
      number = number * 10 + digit - '0';
    }
    input.skipNBytes(1);
    return number;
  }

  private static void writeText(Socket socket, String text) {
    synchronized (socket) {
      try {
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }

  private static void startThread(Runnable task) {
    Thread thread = new Thread(task, "fake-node");
    thread.setDaemon(true);
    thread.start();
  }
}
