package dev.currant.simulation.network;

/** One direction between two nodes. Faults add to these fields and later subtract the same. */
public final class Link {
  final long delayNanos;
  public long extraDelayNanos;
  public int cutCount;

  /** While above 0, the sending voter does not list the receiver as a read replica. */
  public int unlistedCount;

  /** Loss on top of the scenario's, in packets per thousand. */
  public long extraLossPermille;

  /** Longer datagrams are dropped, so a stream can stall while heartbeats arrive. */
  public int maxPacketBytes = Integer.MAX_VALUE;

  // The datagrams sent so far, lost ones included.
  public long packetCount;
  public long byteCount;

  // The current or next loss burst.
  long burstStartNanos;
  long burstEndNanos;

  Link(long delayNanos) {
    this.delayNanos = delayNanos;
  }

  /** Returns whether no fault drops or delays packets on this link. */
  public boolean isIntact() {
    return cutCount == 0 && unlistedCount == 0 && extraLossPermille == 0 && extraDelayNanos == 0;
  }
}
