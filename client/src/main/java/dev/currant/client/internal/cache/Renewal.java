package dev.currant.client.internal.cache;

/** The latest lease of one unbroken sequence of grants. Thread-safe. */
public final class Renewal {
  volatile Lease lease;

  Renewal(Lease lease) {
    this.lease = lease;
  }

  /** Returns whether a lookup for a call that began at {@code startNanos} needs no later lease. */
  public boolean coversCall(long startNanos) {
    return lease.computeLapseNanos(startNanos) == 0;
  }
}
