package dev.currant.server.command;

import dev.currant.core.spi.Clock;
import dev.currant.server.io.Connection;
import dev.currant.server.io.PendingReply;
import dev.currant.server.metrics.PrintableText;
import dev.currant.server.metrics.RequestWait;
import dev.currant.server.metrics.SlowLog;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What {@code CLIENT LIST} and {@code SLOWLOG} show of a connection. Owned by its I/O thread. */
final class ClientActivity {
  static final int LARGE_REPLY_BYTES = 64 << 10;
  private static final int MAX_LOGGED_KEY_COUNT = 8;

  String libraryName = "";
  String libraryVersion = "";
  long lastInputNanos;

  /** The version by which a Java client routes, or -1. */
  long topologyVersion = -1;

  /** Whether it probes like the Java client of the first release, which follows no slot move. */
  boolean hasFixedSlotMap;

  final long openedNanos;
  private final Clock clock;
  private final SlowLog slowLog;
  private long commandCount;
  private @Nullable CommandType lastCommand;
  private long largeReplyCount;
  private int lastLargeReplyBytes;
  private String lastLargeReplyKey = "";

  ClientActivity(Clock clock, SlowLog slowLog) {
    this.clock = clock;
    this.openedNanos = clock.getMonotonicNanos();
    this.lastInputNanos = openedNanos;
    this.slowLog = slowLog;
  }

  void countCommand(@Nullable CommandType type) {
    commandCount++;
    lastCommand = type;
  }

  /** Records a reply if it is large or slow; only then are elements of {@code keys} read. */
  void observeReply(
      ClientSession session,
      String commandName,
      List<byte[]> keys,
      long startNanos,
      int replyBytes,
      @Nullable PendingReply pendingReply) {
    if (replyBytes >= LARGE_REPLY_BYTES) {
      largeReplyCount++;
      lastLargeReplyBytes = replyBytes;
      lastLargeReplyKey = keys.isEmpty() ? "" : PrintableText.formatBytes(keys.getFirst());
    }
    long nowNanos = clock.getMonotonicNanos();
    if (slowLog.shouldLog(nowNanos - startNanos, nowNanos)) {
      List<String> words = new ArrayList<>(List.of(commandName));
      keys.stream().limit(MAX_LOGGED_KEY_COUNT).map(PrintableText::formatBytes).forEach(words::add);
      if (keys.size() > MAX_LOGGED_KEY_COUNT) {
        words.add("... (" + (keys.size() - MAX_LOGGED_KEY_COUNT) + " more keys)");
      }
      RequestWait wait = pendingReply == null ? null : pendingReply.findLongestWait(nowNanos);
      if (wait != null) {
        words.add(wait.formatText());
      }
      slowLog.addEntry(
          nowNanos - startNanos,
          nowNanos,
          words,
          session.connection.formatRemoteAddress(),
          formatName(session));
    }
  }

  /** Returns the connection's line of {@code CLIENT LIST}. */
  String formatLine(ClientSession session) {
    Connection connection = session.connection;
    long nowNanos = clock.getMonotonicNanos();
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("id", session.id);
    fields.put("addr", connection.formatRemoteAddress());
    fields.put("name", formatName(session));
    fields.put("age", TimeUnit.NANOSECONDS.toSeconds(nowNanos - openedNanos));
    fields.put("idle", TimeUnit.NANOSECONDS.toSeconds(nowNanos - lastInputNanos));
    fields.put("flags", "N");
    // Stock clients require these fields.
    List.of("db", "sub", "psub", "qbuf-free", "argv-mem", "obl", "oll")
        .forEach(name -> fields.put(name, 0));
    fields.put("multi", -1);
    fields.put("cmd", lastCommand == null ? "NULL" : lastCommand.getWireName());
    fields.put("user", session.getUser().name());
    fields.put("secret", session.getLoginFingerprint());
    fields.put("lib-name", libraryName);
    fields.put("lib-ver", libraryVersion);
    fields.put(
        "topology",
        hasFixedSlotMap ? "fixed" : topologyVersion < 0 ? "" : Long.toString(topologyVersion));
    connection.describeStatus(fields);
    fields.put("tot-cmds", commandCount);
    fields.put("large-replies", largeReplyCount);
    fields.put("large-reply-bytes", lastLargeReplyBytes);
    fields.put("large-reply-key", lastLargeReplyKey);
    // Some clients split a field at every equals sign.
    return fields.entrySet().stream()
        .map(field -> field.getKey() + "=" + field.getValue().toString().replace("=", "\\x3d"))
        .collect(Collectors.joining(" ", "", "\n"));
  }

  private static String formatName(ClientSession session) {
    return session.name == null
        ? ""
        : PrintableText.formatBytes(session.name.getBytes(StandardCharsets.UTF_8));
  }
}
