package dev.currant.protocol;

/** What a node says of itself in its reply to {@code HEALTH}. */
public enum HealthState {
  READY,
  /** It is ready for reads, but a peer would coordinate writes better. */
  SLOW_WRITES,
  /** It answers from its own copy, but a ready replica would do better. */
  DEGRADED,
  LOADING
}
