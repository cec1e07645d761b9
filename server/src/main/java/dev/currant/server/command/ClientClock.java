package dev.currant.server.command;

import dev.currant.core.api.ClientClockTracker;
import dev.currant.core.api.ReplicaReader;
import dev.currant.core.api.RequestOptions;
import org.jspecify.annotations.Nullable;

/** The clock of one client connection, direct or forwarded. Owned by one I/O thread. */
final class ClientClock {
  /** Identifies the clock in the {@code ORIGINCLOCK} option of forwarded requests. */
  final long id;

  private @Nullable ReplicaReader trackedReader;
  private @Nullable ClientClockTracker tracker;

  ClientClock(long id) {
    this.id = id;
  }

  /** See {@link ClientClockTracker#applyClientClock}. */
  void applyClock(ReplicaReader reader, long clientClockNanos, RequestOptions options) {
    if (tracker == null || !reader.equals(trackedReader)) {
      trackedReader = reader;
      tracker = reader.createClientClockTracker();
    }
    tracker.applyClientClock(clientClockNanos, options);
  }
}
