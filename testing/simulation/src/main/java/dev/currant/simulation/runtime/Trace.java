package dev.currant.simulation.runtime;

import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A hash of everything that happens in a run, and optionally a text log of its main events. */
public final class Trace {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final EventQueue events;
  private final @Nullable Consumer<String> lineConsumer;
  private long hash;

  /** A null {@code lineConsumer} disables the text log. */
  public Trace(EventQueue events, @Nullable Consumer<String> lineConsumer) {
    this.events = events;
    this.lineConsumer = lineConsumer;
  }

  /** Adds {@code value} and the current time to the hash. */
  public void recordValue(long value) {
    hash = (Long.rotateLeft(hash, 23) ^ value ^ (events.getNowNanos() << 7)) * HASH_MULTIPLIER;
  }

  public boolean isLogging() {
    return lineConsumer != null;
  }

  /** Logs {@code text} after the current time in milliseconds. */
  public void logLine(String text) {
    if (lineConsumer != null) {
      lineConsumer.accept(
          String.format(Locale.ROOT, "%11.3f %s", events.getNowNanos() / 1e6, text));
    }
  }

  public long getHash() {
    return hash;
  }
}
