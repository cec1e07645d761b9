import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Sends untagged commands on one connection without waiting for replies, so that a paused node
 * receives reads that were sent after other nodes acknowledged newer writes.
 */
final class Pipeline {
  enum Style {
    PLAIN_READS,
    /** Plain reads, and writes of the same keys. */
    WRITES,
    /** Reads at any confidence, some with the token of another connection's write. */
    TOKENS
  }

  private record Request(
      long startNanos, String operation, String key, String argument, long minVersion) {}

  private record AcknowledgedWrite(String key, long version, String token) {}

  private static volatile AcknowledgedWrite latestWrite;

  private final Environment environment;
  private final Environment.Node node;
  private final Style style;
  private final String sessionId;
  private final BlockingQueue<Request> pendingRequests = new ArrayBlockingQueue<>(4000);
  private volatile boolean isSending = true;
  private volatile boolean isLost;

  Pipeline(Environment environment, Environment.Node node, Style style) {
    this.environment = environment;
    this.node = node;
    this.style = style;
    this.sessionId = environment.createId();
  }

  /** Returns after 30 s, a connection error or the end of the run. */
  void runConnection() throws InterruptedException {
    try (RespConnection connection =
        new RespConnection(node.port(), "default", environment.readPassword("default"))) {
      Thread receiver = Thread.ofPlatform().start(() -> receiveReplies(connection));
      long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
      try {
        while (environment.isRunning && !isLost && System.nanoTime() < endNanos) {
          sendRequests(connection);
          Environment.sleepMillis((style == Style.WRITES ? 60L : 15L) * environment.intervalFactor);
        }
      } finally {
        isSending = false;
        receiver.join();
      }
    } catch (IOException exception) {
      Environment.sleepMillis(200);
    }
  }

  private void sendRequests(RespConnection connection) throws IOException, InterruptedException {
    boolean isVersioned = style == Style.TOKENS || Environment.drawInteger(3) > 0;
    String key = isVersioned ? Workload.drawVersionedKey() : Workload.drawRegisterKey();
    AcknowledgedWrite write = latestWrite;
    if (style == Style.WRITES) {
      for (int count = 1 + Environment.drawInteger(2); count > 0; count--) {
        String value = environment.createId();
        pendingRequests.put(new Request(System.nanoTime(), "write", key, value, -1));
        connection.sendCommand(List.of(isVersioned ? "CSET" : "SET", key, value));
      }
    }
    if (style != Style.TOKENS) {
      sendRead(connection, key, "plain", List.of(), -1);
    } else if (write != null && Environment.drawInteger(8) == 0) {
      // The short deadline makes some of these reads fail, which removes their token.
      List<Object> options =
          List.of("SESSION", write.token(), "DEADLINE", 1 + Environment.drawInteger(60));
      sendRead(connection, write.key(), "0", options, write.version());
      sendRead(connection, write.key(), "0", List.of(), -1);
    } else {
      String mode = Environment.drawElement(List.of("0", "0.999", "fallback", "plain"));
      sendRead(connection, key, mode, List.of(), -1);
    }
  }

  private void sendRead(
      RespConnection connection, String key, String mode, List<Object> options, long minVersion)
      throws IOException, InterruptedException {
    boolean isPlain = mode.equals("plain");
    List<Object> words = new ArrayList<>(List.of(isPlain ? "GET" : "CGET", key));
    words.addAll(isPlain ? List.of() : RespConnection.listReadOptions(mode));
    words.addAll(options);
    pendingRequests.put(new Request(System.nanoTime(), "read", key, mode, minVersion));
    connection.sendCommand(words);
  }

  private void receiveReplies(RespConnection connection) {
    while (isSending || !pendingRequests.isEmpty()) {
      Request request;
      try {
        request = pendingRequests.poll(100, TimeUnit.MILLISECONDS);
      } catch (InterruptedException exception) {
        throw new IllegalStateException(exception);
      }
      if (request != null) {
        Result result = receiveResult(connection, request);
        environment.writeRecord(
            request.startNanos(),
            System.nanoTime(),
            "pipeline/" + node.region() + "/default/" + node.id(),
            sessionId,
            request.operation(),
            request.key(),
            request.argument(),
            result,
            request.minVersion());
      }
    }
  }

  private Result receiveResult(RespConnection connection, Request request) {
    try {
      Object reply = isLost ? new RespConnection.ErrorReply("LOST") : connection.readReply();
      if (request.operation().equals("read")) {
        return RespConnection.convertRead(reply, request.argument().equals("plain"));
      }
      Result result = RespDriver.convertWrite(reply);
      if (reply instanceof List<?> parts) {
        latestWrite =
            new AcknowledgedWrite(request.key(), result.version(), (String) parts.getLast());
      }
      return result;
    } catch (IOException exception) {
      isLost = true;
      connection.close();
      return Result.createFailure("LOST");
    }
  }
}
