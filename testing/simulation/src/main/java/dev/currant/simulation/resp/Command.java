package dev.currant.simulation.resp;

import dev.currant.protocol.SessionToken;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One command: the options that its client chooses, and what became of it. */
final class Command {
  static final List<String> PLAIN_DELETE_NAMES = List.of("DEL", "UNLINK");

  final String name;
  final List<String> arguments = new ArrayList<>();

  boolean tagged;
  boolean local;
  boolean quorum;
  boolean monotonic;
  boolean bulk;
  boolean zeroConfidence;

  /** Without estimates it changes no answer, but many values make a node publish its counters. */
  boolean variesConfidence;

  /** 0 for the default deadline. */
  long deadlineMillis;

  /** The token that the command passes, and into which its reply's is merged. */
  @Nullable SessionToken session;

  /** Orders all commands by their start. */
  long sequence;

  /** Whether untagged commands of the connection were unanswered when this one was added. */
  boolean pipelined;

  /** Whether it has {@code LOCAL}, and its node may be unable to answer it from its own copy. */
  boolean misrouted;

  /** Whether this or an earlier untagged command of the connection names another shard's key. */
  boolean followsForeignKey;

  /** Whether the node receives the next command together with this one. */
  boolean sharesSegmentWithNext;

  /** Since when the connection has had unanswered untagged commands, at most the send time. */
  long busySinceNanos;

  /** Whether a node of its region may have answered before it noticed a stop of its clocks. */
  boolean precedesStopDetection;

  /** Whether a fault or a move may have affected it. */
  boolean disturbed;

  /** For a write without a reply: whether its coordinator may learn of the close late, or never. */
  boolean mayOutliveClose;

  long outputOffset;
  long sentNanos;
  long receivedNanos = Long.MAX_VALUE;
  RespValue reply = RespValue.CLOSED;

  private @Nullable RecordedConnection connection;

  Command(String name) {
    this.name = name;
    arguments.add(name);
  }

  Command addArguments(Object... values) {
    Arrays.stream(values).map(Object::toString).forEach(arguments::add);
    return this;
  }

  void appendOptions(boolean supportsFallback) {
    appendFlag("LOCAL", local);
    appendFlag("QUORUM", quorum);
    appendFlag("MONOTONIC", monotonic);
    appendFlag("BULK", bulk);
    if (zeroConfidence && supportsFallback && !quorum && sequence % 2 == 0) {
      // The checks allow it only what they allow at confidence 0.
      addArguments("FALLBACK", sequence % 8);
    } else if (zeroConfidence) {
      addArguments("CONFIDENCE", 0);
    } else if (variesConfidence) {
      addArguments("CONFIDENCE", "0.9" + sequence % 100);
    }
    if (deadlineMillis > 0) {
      addArguments("DEADLINE", deadlineMillis);
    }
    if (session != null) {
      addArguments("SESSION", new String(session.encodeText(), StandardCharsets.US_ASCII));
    }
  }

  private void appendFlag(String flag, boolean isSet) {
    if (isSet) {
      arguments.add(flag);
    }
  }

  /** Returns whether this is one of Currant's commands, which take options and return a token. */
  boolean takesOptions() {
    return name.startsWith("C") && !name.equals("CLIENT");
  }

  boolean isWrite() {
    return name.endsWith("SET") || name.endsWith("DEL") || name.equals("UNLINK");
  }

  /** Returns whether a read is routed to the voter of its region. */
  boolean isPlainRead() {
    return !zeroConfidence && (monotonic || !(tagged || getConnection().readOnly));
  }

  RecordedConnection getConnection() {
    return Objects.requireNonNull(connection);
  }

  void setConnection(RecordedConnection value) {
    connection = value;
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "#%d %s%s on %s, from %.3f to %.3f ms: %s",
        sequence,
        tagged ? "TAG " : "",
        arguments.stream().map(RespValue::formatArgument).collect(Collectors.joining(" ")),
        connection,
        sentNanos / 1e6,
        receivedNanos / 1e6,
        reply);
  }
}
