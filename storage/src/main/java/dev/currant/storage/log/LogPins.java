package dev.currant.storage.log;

import java.util.HashMap;
import java.util.Map;

/**
 * The parts of the log that transfers to peers still need. Each transfer has its own pin, so that
 * no transfer prolongs that of another. Thread-safe.
 */
public final class LogPins {
  private static final long TIMEOUT_NANOS = 30_000_000_000L;

  private record Pin(long clock, long renewalNanos) {}

  private final Map<Object, Pin> pinsByTransfer = new HashMap<>();

  /** Keeps the batches after the transfer's lowest {@code clock}, until it is no longer renewed. */
  public synchronized void pinLog(Object transfer, long clock) {
    pinsByTransfer.merge(
        transfer,
        new Pin(clock, System.nanoTime()),
        (earlier, later) -> new Pin(Math.min(earlier.clock, later.clock), later.renewalNanos));
  }

  /** As {@link #pinLog}, for a transfer that no longer needs the batches up to {@code clock}. */
  public synchronized void movePin(Object transfer, long clock) {
    pinsByTransfer.put(transfer, new Pin(clock, System.nanoTime()));
  }

  public synchronized void releasePin(Object transfer) {
    pinsByTransfer.remove(transfer);
  }

  synchronized long getLowestClock() {
    pinsByTransfer.values().removeIf(pin -> System.nanoTime() - pin.renewalNanos >= TIMEOUT_NANOS);
    return pinsByTransfer.values().stream().mapToLong(Pin::clock).min().orElse(Long.MAX_VALUE);
  }
}
