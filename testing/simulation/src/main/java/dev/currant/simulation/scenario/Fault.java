package dev.currant.simulation.scenario;

/**
 * One fault. Its {@link FaultKind} says whether it uses {@code peerIndex} and {@code magnitude}.
 *
 * @param startNanos true time since the start of the run
 */
public record Fault(
    FaultKind kind,
    long startNanos,
    long durationNanos,
    int nodeIndex,
    int peerIndex,
    long magnitude) {

  /** Creates a fault that needs neither a peer nor a magnitude. */
  public Fault(FaultKind kind, long startNanos, long durationNanos, int nodeIndex) {
    this(kind, startNanos, durationNanos, nodeIndex, nodeIndex, 0);
  }

  public Fault delayBy(long delayNanos) {
    return new Fault(kind, startNanos + delayNanos, durationNanos, nodeIndex, peerIndex, magnitude);
  }

  public long getEndNanos() {
    return startNanos + durationNanos;
  }
}
