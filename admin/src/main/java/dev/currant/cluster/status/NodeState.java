package dev.currant.cluster.status;

/** What an observer can tell about a node. */
public enum NodeState {
  /** Answers from its own copy. */
  SERVING,
  /** Catches up, and forwards requests meanwhile. */
  LOADING,
  /** Its local process runs but does not accept connections yet. */
  STARTING,
  /** Its local process is stopped by SIGSTOP. */
  PAUSED,
  /** Gave no valid reply in time. */
  UNRESPONSIVE,
  /** Has no process, or refuses connections. */
  DOWN
}
