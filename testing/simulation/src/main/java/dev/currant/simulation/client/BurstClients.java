package dev.currant.simulation.client;

import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.WriteBurst;

/** Sends the writes of a {@link WriteBurst}, and the reads that follow their acknowledgements. */
public final class BurstClients {
  private final SimulationContext context;
  private final Clients clients;

  public BurstClients(SimulationContext context, Clients clients) {
    this.context = context;
    this.clients = clients;
  }

  public void scheduleBurst(WriteBurst burst) {
    scheduleWrite(burst, 0);
  }

  private void scheduleWrite(WriteBurst burst, int writeIndex) {
    Runnable writeAndNext =
        () -> {
          sendWrite(burst, burst.firstKeyIndex() + writeIndex);
          if (writeIndex + 1 < burst.keyCount()) {
            scheduleWrite(burst, writeIndex + 1);
          }
        };
    long offsetNanos = burst.durationNanos() * writeIndex / burst.keyCount();
    context.events().scheduleAt(burst.startNanos() + offsetNanos, writeAndNext);
  }

  private void sendWrite(WriteBurst burst, int keyIndex) {
    Call write = new Call(clients, true, keyIndex, drawRegion(burst.writerMask()));
    write.completionListener =
        _ -> {
          for (int index = 0; index < burst.readsPerKey() && write.hasSucceeded(); index++) {
            long delayNanos = 1 + index * burst.readIntervalNanos();
            context.events().scheduleAfter(delayNanos, () -> sendRead(burst, keyIndex));
          }
        };
    clients.sendCall(write);
  }

  private void sendRead(WriteBurst burst, int keyIndex) {
    Call read = new Call(clients, false, keyIndex, drawRegion(burst.readerMask()));
    read.confidence = burst.confidence();
    clients.sendCall(read);
  }

  private int drawRegion(int regionMask) {
    int rank = context.random().nextInt(Integer.bitCount(regionMask));
    return Integer.numberOfTrailingZeros(Integer.expand(1 << rank, regionMask));
  }
}
