package dev.currant.server.forward;

/** What recent probes show of a node, from best to worst. */
public enum NodeHealth {
  HEALTHY,
  /** It answers all requests, but its row cache is filling, so another copy is faster. */
  COLD_CACHE,
  /** It serves, but hears no quorum, is resuming or is about to stop. */
  DEGRADED,
  /** It refuses connections, is not serving, or has been silent for too long. */
  DOWN
}
