import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** What the threads of one recorder share: the run's directory, and the record file. */
final class Environment {
  record Node(String id, String region, int port) {}

  final PrintWriter output;
  final int intervalFactor;
  volatile boolean isRunning = true;

  private final Path directory;
  private final String processName;
  private final AtomicLong lastId = new AtomicLong();

  Environment(Path directory, String processName, int intervalFactor) throws IOException {
    this.intervalFactor = intervalFactor;
    this.directory = directory;
    this.processName = processName;
    this.output = new PrintWriter(Files.newBufferedWriter(directory.resolve(processName + ".tsv")));
  }

  String createId() {
    return processName + lastId.incrementAndGet();
  }

  List<Node> listNodes() {
    return readFile("nodes.txt")
        .lines()
        .map(line -> line.split(" "))
        .map(words -> new Node(words[0], words[1], Integer.parseInt(words[2])))
        .toList();
  }

  String readPassword(String user) {
    return readFile("secrets/" + (user.equals("default") ? "client" : user) + ".password").strip();
  }

  /** Appends a row with the columns of Record in history.py. */
  void writeRecord(
      long startNanos,
      long endNanos,
      String client,
      String sessionId,
      String operation,
      String key,
      Object argument,
      Result result,
      long minVersion) {
    output.write(
        String.join(
                "\t",
                "" + startNanos,
                "" + endNanos,
                client,
                sessionId,
                operation,
                key,
                "" + argument,
                result.outcome(),
                result.value(),
                "" + result.version(),
                "" + result.confidence(),
                result.path(),
                "" + minVersion)
            + "\n");
  }

  static int drawInteger(int bound) {
    return ThreadLocalRandom.current().nextInt(bound);
  }

  /** Returns an index below {@code bound}, with a probability proportional to about 1/(index+1). */
  static int drawSkewedIndex(int bound) {
    return (int) Math.pow(bound + 1, ThreadLocalRandom.current().nextDouble()) - 1;
  }

  static <T> T drawElement(List<T> elements) {
    return elements.get(drawInteger(elements.size()));
  }

  static void sleepMillis(long millis) {
    LockSupport.parkNanos(millis * 1_000_000);
  }

  private String readFile(String name) {
    try {
      return Files.readString(directory.resolve(name));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
