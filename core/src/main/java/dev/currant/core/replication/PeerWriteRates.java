package dev.currant.core.replication;

import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.spi.Payload;
import dev.currant.core.time.DecayingRate;
import dev.currant.protocol.Versions;
import java.util.Arrays;

/**
 * The recent {@linkplain WritePacer#computeCost cost} of the entries that each peer coordinates.
 * Owned by the replica thread. See journal/bug-1112-failover-exceeds-floor.md.
 */
final class PeerWriteRates {
  /** Spans a stall of either thread, and shows a failover before a queued write expires. */
  private static final long MEMORY_NANOS = 250 * MILLISECOND;

  private final DecayingRate[] costByVoter;

  PeerWriteRates(int voterCount) {
    this.costByVoter = new DecayingRate[voterCount];
    Arrays.setAll(costByVoter, _ -> new DecayingRate(MEMORY_NANOS));
  }

  void countPayload(Payload payload, long nowNanos) {
    int coordinatorIndex = Versions.getCoordinatorIndex(payload.getVersion());
    // A row that was moved or restored keeps its version, which may name no voter of this shard.
    if (coordinatorIndex < costByVoter.length) {
      costByVoter[coordinatorIndex].addAmount(
          WritePacer.computeCost(payload.getSizeBytes()), nowNanos);
    }
  }

  double getCostPerSecond(int voterIndex, long nowNanos) {
    return costByVoter[voterIndex].getRatePerSecond(nowNanos);
  }
}
