package dev.currant.server.command;

import java.util.LinkedHashMap;
import java.util.function.LongSupplier;

/**
 * The clocks of the clients whose requests other nodes forward. An evicted clock costs its next
 * request a round trip to a peer, as on a new connection. Owned by one I/O thread.
 */
final class OriginClocks {
  private static final int MAX_CLOCK_COUNT = 32_768;

  private record Key(long sessionId, long originId) {}

  private final LinkedHashMap<Key, ClientClock> clocks =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  private final LongSupplier idSupplier;

  OriginClocks(LongSupplier idSupplier) {
    this.idSupplier = idSupplier;
  }

  /** Returns the clock that the connection with {@code sessionId} calls {@code originId}. */
  ClientClock resolveClock(long sessionId, long originId) {
    ClientClock clock =
        clocks.computeIfAbsent(
            new Key(sessionId, originId), _ -> new ClientClock(idSupplier.getAsLong()));
    if (clocks.size() > MAX_CLOCK_COUNT) {
      clocks.pollFirstEntry();
    }
    return clock;
  }
}
