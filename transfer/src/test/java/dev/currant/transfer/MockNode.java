package dev.currant.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.currant.protocol.ErrorDetails;
import dev.currant.protocol.JobKeys;
import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.SessionToken;
import dev.currant.protocol.Slots;
import dev.currant.protocol.Versions;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A one-node cluster on a loopback socket, for the real client. It keeps rows in a map, or discards
 * them as a benchmark's sink: {@code MockNode} prints its address and serves until it is ended.
 */
final class MockNode implements AutoCloseable {
  /** The outcome of one write. */
  enum Outcome {
    COMMITTED,
    UNKNOWN_APPLIED,
    UNKNOWN_LOST,
    /** Applied after {@link #LATE_WRITE_DELAY}. */
    UNKNOWN_LATE,
    REFUSED
  }

  static final Duration LATE_WRITE_DELAY = Duration.ofMillis(200);
  private static final String UNKNOWN_REPLY = "-ERR " + ImmediateUnknownClient.DETAIL + "\r\n";
  private static final String CLUSTER_ID = "mock";

  private record Stored(String value, long version, long blindWriteVersion) {
    Stored(String value, long version) {
      this(value, version, version);
    }
  }

  /** False for a node of release 0.3.0. */
  volatile boolean supportsMetadata = true;

  /** False at feature level 1. */
  volatile boolean supportsUpdates = true;

  /** Whether the node reaches feature level 3 just before a checkpoint without IFVERSION. */
  volatile boolean finalizesAtPlainCheckpoint;

  /** False below feature level 3. */
  volatile boolean storesBlindWriteVersions = true;

  /** Runs before each {@code CSTORE} is evaluated. */
  volatile Runnable storeAction = () -> {};

  /** The reply of every shard to {@code GENERATION}. */
  volatile String generation = "1-0-0";

  volatile int removalStep;

  /** The sequence number of every key. */
  volatile long sequence = KeyAttributes.NO_SEQUENCE;

  /** If false, every scan is empty. */
  volatile boolean scansRows;

  /** The replies to {@code GENERATION LOSSES} by first slot, or null below feature level 3. */
  volatile @Nullable NavigableMap<Integer, List<String>> slotLosses;

  /** The values of the reserved keys, which {@link #outcomes} does not affect. */
  final Map<String, String> jobRows = new ConcurrentHashMap<>();

  volatile BooleanSupplier losesCheckpointWrite = () -> false;

  /** The version of a key without a row. */
  volatile long purgeBound;

  /** If positive, slot 0 is a second shard whose clock leads by this. Set it before connecting. */
  volatile long firstSlotLeadNanos;

  /** Chooses the outcome of a write from its value. */
  volatile Function<String, Outcome> outcomes = _ -> Outcome.COMMITTED;

  final List<CompletableFuture<?>> lateWrites = Collections.synchronizedList(new ArrayList<>());

  volatile String largeReadErrorCode = "DEADLINE";

  /** A read of more keys gets {@link #largeReadErrorCode}. */
  volatile int maxTimelyKeyCount = Integer.MAX_VALUE;

  final AtomicLong maxReadKeyCount = new AtomicLong();

  private final ServerSocket listener = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
  private final Map<String, Stored> rows = new ConcurrentHashMap<>();
  private final Map<String, Long> jobVersions = new ConcurrentHashMap<>();
  private final AtomicLong clock = new AtomicLong(Versions.FIRST_LIVE_VERSION);
  private final boolean discardsRows;

  MockNode(boolean discardsRows) throws IOException {
    this.discardsRows = discardsRows;
    Thread.ofPlatform().start(this::acceptConnections);
  }

  public static void main(String[] arguments) throws IOException {
    System.out.println(new MockNode(true).getAddress());
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  /** A null value deletes the key. */
  long setValue(String key, String value) {
    long version = clock.addAndGet(8);
    rows.put(key, new Stored(value, version));
    return version;
  }

  /** Appends to the key's value, as an atomic update that depends on it. */
  void appendValue(String key, String suffix) {
    Stored base = getRow(key);
    long version = clock.addAndGet(8);
    rows.put(
        key,
        new Stored(
            Objects.requireNonNullElse(base.value(), "") + suffix,
            version,
            storesBlindWriteVersions ? base.blindWriteVersion() : Versions.toUpperBound(version)));
  }

  long backfillValue(String key, String value) {
    long version = Versions.computeBackfillVersion(clock.addAndGet(8));
    rows.merge(
        key,
        new Stored(value, version),
        (current, row) -> current.version() > version ? current : row);
    return version;
  }

  /** Deletes the key, and purges its tombstone. */
  void purgeKey(String key) {
    rows.remove(key);
    purgeBound = Versions.computePurgeBound(clock.addAndGet(16));
  }

  /** Loses the key without a tombstone, as an erased shard does. */
  void eraseKey(String key) {
    rows.remove(key);
  }

  static int computeSlot(String key) {
    return Slots.computeSlot(key.getBytes(ISO_8859_1));
  }

  String getCheckpointText() {
    return jobRows.get(
        jobRows.keySet().stream().filter(MockNode::isCheckpointKey).findAny().orElseThrow());
  }

  String getValue(String key) {
    return rows.getOrDefault(key, new Stored(null, 0)).value();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        Thread.ofPlatform().daemon().start(() -> serveConnection(socket));
      }
    } catch (IOException exception) {
      // The listener is closed.
    }
  }

  private void serveConnection(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      InputStream input = socket.getInputStream();
      ByteBuffer buffer = ByteBuffer.allocate(1 << 22);
      List<String> command = new ArrayList<>();
      while (true) {
        int count = input.read(buffer.array(), buffer.position(), buffer.remaining());
        if (count < 0) {
          return;
        }
        buffer.position(buffer.position() + count).flip();
        StringBuilder replies = new StringBuilder();
        String token = formatBulk(createToken(0));
        while (parseCommand(buffer, command)) {
          if (command.isEmpty()) {
            continue;
          }
          boolean tagged = command.getFirst().equals("TAG");
          replies.append(tagged ? "*2\r\n" + formatBulk(command.get(1)) : "");
          replies.append(executeCommand(command.subList(tagged ? 2 : 0, command.size()), token));
        }
        buffer.compact();
        socket.getOutputStream().write(replies.toString().getBytes(ISO_8859_1));
      }
    } catch (IOException exception) {
      // The client is gone.
    }
  }

  private String executeCommand(List<String> command, String token) {
    if (command.getFirst().equals("CMGET")) {
      maxReadKeyCount.accumulateAndGet(Long.parseLong(command.get(1)), Math::max);
      if (Integer.parseInt(command.get(1)) > maxTimelyKeyCount) {
        return "-" + largeReadErrorCode + " scripted\r\n";
      } else if (command.contains("WITHMETADATA") && !supportsMetadata) {
        return "-ERR unknown option\r\n";
      }
    }
    if (finalizesAtPlainCheckpoint
        && command.getFirst().equals("CSET")
        && command.get(1).contains(JobKeys.CHECKPOINT_NAME_PREFIX)
        && !command.contains("IFVERSION")) {
      supportsUpdates = true;
      return "-ERR " + ErrorDetails.EARLIER_IMPORT + "\r\n";
    }
    if (command.contains("IFVERSION") && !supportsUpdates) {
      return "-ERR atomic updates need feature level 2\r\n";
    }
    return switch (command.getFirst()) {
      case "CMSET" ->
          "*2\r\n*"
              + command.get(1)
              + "\r\n"
              + IntStream.rangeClosed(1, Integer.parseInt(command.get(1)))
                  .mapToObj(
                      index ->
                          discardsRows
                              ? "+0000000000000008\r\n"
                              : executeWrite(
                                  command.get(2 * index), command.get(2 * index + 1), command))
                  .collect(Collectors.joining())
              + token;
      case "CMDEL" ->
          "*2\r\n*"
              + command.get(1)
              + "\r\n"
              + command.stream()
                  .skip(2)
                  .limit(Long.parseLong(command.get(1)))
                  .map(key -> executeWrite(key, null, command))
                  .collect(Collectors.joining())
              + token;
      case "CSET" ->
          command.contains("IFVERSION")
                  && !command
                      .get(4)
                      .equals(Versions.formatVersion(getJobRow(command.get(1)).version()))
              ? "-CONFLICT IFVERSION does not match\r\n"
              : writeJobRow(command.get(1), command.get(2), token);
      case "CDEL" -> writeJobRow(command.get(1), null, token);
      case "CGET" -> "*5" + formatItem(command.get(1), false).substring(2) + token;
      case "CUPDATE" -> executeStore(command.subList(3, 7)) + token;
      case "HEALTH" -> "+READY " + clock.get() + "\r\n";
      case "GENERATION" ->
          command.contains("LOSSES")
              ? formatSlotLosses(Integer.parseInt(command.get(2)), token)
              : formatBulk(
                  command.contains("REMOVALSTEP") ? Integer.toString(removalStep) : generation);
      case "CSCAN" ->
          "*3\r\n$1\r\n0\r\n"
              + formatScannedRows()
              + formatBulk(createToken(command.get(1).equals("0") ? firstSlotLeadNanos : 0));
      case "CMGET" ->
          "*2\r\n*"
              + command.get(1)
              + "\r\n"
              + command.stream()
                  .skip(2)
                  .limit(Long.parseLong(command.get(1)))
                  .map(key -> formatItem(key, command.contains("WITHMETADATA")))
                  .collect(Collectors.joining())
              + token;
      case "TOPOLOGY" ->
          "*5\r\n+%s\r\n:1\r\n+a\r\n*1\r\n+a\r\n".formatted(CLUSTER_ID)
              + (firstSlotLeadNanos == 0
                  ? "*1\r\n" + formatShard(0, 16383, "a0")
                  : "*2\r\n" + formatShard(0, 0, "a0") + formatShard(1, 16383, "a1"));
      default -> "+PONG\r\n";
    };
  }

  private String formatScannedRows() {
    List<String> items =
        rows.entrySet().stream()
            .filter(row -> scansRows && row.getValue().value() != null)
            .map(row -> formatBulk(row.getKey()) + formatBulk(row.getValue().value()))
            .toList();
    return "*%d\r\n%s".formatted(2 * items.size(), String.join("", items));
  }

  private static boolean isCheckpointKey(String key) {
    return key.contains("checkpoint:");
  }

  private String formatSlotLosses(int slot, String token) {
    NavigableMap<Integer, List<String>> ranges = slotLosses;
    if (ranges == null) {
      return "-ERR GENERATION LOSSES needs feature level 3\r\n";
    }
    List<String> losses = ranges.floorEntry(slot).getValue();
    return "*3\r\n"
        + formatBulk(
            Objects.requireNonNullElse(ranges.higherKey(slot), Slots.SLOT_COUNT).toString())
        + "*%d\r\n".formatted(losses.size())
        + losses.stream().map(MockNode::formatBulk).collect(Collectors.joining())
        + token;
  }

  private String writeJobRow(String key, String value, String token) {
    if (!JobKeys.isJobKey(key.getBytes(ISO_8859_1))) {
      return "-ERR expected a reserved key\r\n";
    }
    if (isCheckpointKey(key) && losesCheckpointWrite.getAsBoolean()) {
      return UNKNOWN_REPLY;
    }
    jobRows.compute(key, (_, _) -> value);
    jobVersions.put(key, clock.addAndGet(8));
    return "*2\r\n" + formatBulk(Versions.formatVersion(jobVersions.get(key))) + token;
  }

  private Stored getJobRow(String key) {
    return new Stored(jobRows.get(key), jobVersions.getOrDefault(key, Versions.NEVER_WRITTEN));
  }

  private String formatShard(int firstSlot, int lastSlot, String nodeId) {
    return "*2\r\n*1\r\n*2\r\n:%d\r\n:%d\r\n*1\r\n*4\r\n+%s\r\n+a\r\n+127.0.0.1\r\n:%d\r\n"
        .formatted(firstSlot, lastSlot, nodeId, listener.getLocalPort());
  }

  private String executeWrite(String key, String value, List<String> command) {
    boolean isBackfill = command.contains("BACKFILL");
    if (isBackfill && purgeBound != 0) {
      return "-ERR " + ErrorDetails.BACKFILL_AFTER_PURGE + "\r\n";
    }
    Outcome outcome = outcomes.apply(value);
    int conditionIndex = command.indexOf("MAXVERSION");
    if (conditionIndex >= 0
        && getRow(key).version() > Long.parseLong(command.get(conditionIndex + 1))) {
      return "-ERR " + ErrorDetails.MAX_VERSION_EXCEEDED + "\r\n";
    }
    if (outcome == Outcome.COMMITTED) {
      return formatBulk(Versions.formatVersion(applyWrite(key, value, isBackfill)));
    }
    if (outcome == Outcome.UNKNOWN_APPLIED) {
      applyWrite(key, value, isBackfill);
    } else if (outcome == Outcome.UNKNOWN_LATE) {
      lateWrites.add(
          CompletableFuture.runAsync(
              () -> applyWrite(key, value, isBackfill),
              CompletableFuture.delayedExecutor(
                  LATE_WRITE_DELAY.toMillis(), TimeUnit.MILLISECONDS)));
    }
    return outcome == Outcome.REFUSED ? "-ERR injected\r\n" : UNKNOWN_REPLY;
  }

  /** {@code operands} are those of {@code CSTORE}. Returns the reply up to its token. */
  private String executeStore(List<String> operands) {
    storeAction.run();
    String key = operands.getFirst();
    boolean applies = getRow(key).blindWriteVersion() <= Long.parseLong(operands.get(3));
    if (applies) {
      setValue(key, operands.get(2).equals("deleted") ? null : operands.get(1));
    }
    return "*3\r\n:%d\r\n%s"
        .formatted(applies ? 1 : 0, formatBulk(Versions.formatVersion(getRow(key).version())));
  }

  private long applyWrite(String key, String value, boolean isBackfill) {
    return isBackfill ? backfillValue(key, value) : setValue(key, value);
  }

  private Stored getRow(String key) {
    return rows.getOrDefault(key, new Stored(null, purgeBound));
  }

  private String formatItem(String key, boolean withMetadata) {
    Stored row = JobKeys.isJobKey(key.getBytes(ISO_8859_1)) ? getJobRow(key) : getRow(key);
    return "*4\r\n"
        + (withMetadata
            ? "*6\r\n%s:0\r\n:0\r\n:%d\r\n:%d\r\n:%d\r\n"
                .formatted(
                    formatBulk(row.value()), row.version(), sequence, row.blindWriteVersion())
            : formatBulk(row.value()))
        + formatBulk(Versions.formatVersion(row.version()))
        + "+1\r\n+watermark\r\n";
  }

  private String createToken(long leadNanos) {
    SessionToken token = new SessionToken(CLUSTER_ID, 1);
    token.mergeClock(0, clock.get() + leadNanos);
    return new String(token.encodeText(), US_ASCII);
  }

  private static String formatBulk(String text) {
    return text == null ? "$-1\r\n" : "$" + text.length() + "\r\n" + text + "\r\n";
  }

  /** Returns false, and consumes nothing, if the command is incomplete. */
  private static boolean parseCommand(ByteBuffer buffer, List<String> command) {
    buffer.mark();
    command.clear();
    int argumentCount = parseLength(buffer);
    while (command.size() < argumentCount) {
      int length = parseLength(buffer);
      if (length < 0 || buffer.remaining() < length + 2) {
        break;
      }
      command.add(
          new String(buffer.array(), buffer.arrayOffset() + buffer.position(), length, ISO_8859_1));
      buffer.position(buffer.position() + length + 2);
    }
    if (command.size() != argumentCount) {
      buffer.reset();
    }
    return command.size() == argumentCount;
  }

  /** Returns -1 if the line is incomplete. */
  private static int parseLength(ByteBuffer buffer) {
    int length = 0;
    while (buffer.hasRemaining()) {
      byte character = buffer.get();
      if (character == '\n') {
        return length;
      }
      length = character >= '0' && character <= '9' ? 10 * length + character - '0' : length;
    }
    return -1;
  }
}
