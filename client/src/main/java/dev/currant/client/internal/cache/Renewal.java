package dev.currant.client.internal.cache;

/** The latest lease of one unbroken sequence of grants. Thread-safe. */
final class Renewal {
  volatile Lease lease;

  Renewal(Lease lease) {
    this.lease = lease;
  }
}
