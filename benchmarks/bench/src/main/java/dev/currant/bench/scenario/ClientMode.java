package dev.currant.bench.scenario;

/** The client through which a traffic entry sends its requests. */
public enum ClientMode {
  /** Currant's Java client, with tags and session tokens. */
  JAVA,
  /** Plain reads, pipelined on one connection per node. Writes have connections of their own. */
  SHARED,
  /** Plain reads, each on a connection that it borrows. Writes have connections of their own. */
  POOL,
  /** Plain reads and writes on one connection per node, so that reads wait behind writes. */
  MIXED
}
