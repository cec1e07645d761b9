package dev.currant.simulation.javaclient;

import dev.currant.history.WriteRecord;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One write, delete or bulk row of an application, and what became of it. */
final class Write {
  final int writeId;
  final int keyIndex;
  final int sessionId;
  final long sentNanos;

  /** Starts with the id. Null for a delete. */
  final @Nullable String value;

  long receivedNanos;
  WriteRecord.@Nullable Outcome outcome;

  /** Whether the application stopped waiting, so that {@link #receivedNanos} bounds nothing. */
  boolean cancelled;

  /** 0 unless the write is known to be committed. */
  long version;

  Write(int writeId, int keyIndex, int sessionId, long sentNanos, @Nullable String value) {
    this.writeId = writeId;
    this.keyIndex = keyIndex;
    this.sessionId = sessionId;
    this.sentNanos = sentNanos;
    this.value = value;
  }

  byte[] encodeValue() {
    return Objects.requireNonNull(value).getBytes(StandardCharsets.US_ASCII);
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%s %d of key%d in session %d, from %.3f to %.3f ms: %s%s, version %x",
        value == null ? "delete" : "write",
        writeId,
        keyIndex,
        sessionId,
        sentNanos / 1e6,
        receivedNanos / 1e6,
        outcome,
        cancelled ? " (cancelled)" : "",
        version);
  }
}
