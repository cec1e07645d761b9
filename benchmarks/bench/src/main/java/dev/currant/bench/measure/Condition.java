package dev.currant.bench.measure;

/** The state of the cluster between a request's scheduled send and its reply. */
public enum Condition {
  NO_FAULT("no fault"),
  /** One node was faulty, and it is the local replica of one of the request's keys. */
  FAULTY_NODE_KEYS("faulty node's keys"),
  /** One node was faulty, and a stock client sent the read to it. No limit applies. */
  FAULTY_TARGET("sent to faulty node"),
  /** One node was faulty, and the request did not need it. */
  OTHER_KEYS("other keys"),
  /** A link or several nodes were faulty, but the client could reach W connected replicas. */
  DEGRADED("link or several faults"),
  /** The client could not reach W connected replicas, or the fault is unspecified. */
  NO_QUORUM("no quorum or unspecified");

  private final String label;

  Condition(String label) {
    this.label = label;
  }

  public String getLabel() {
    return label;
  }
}
