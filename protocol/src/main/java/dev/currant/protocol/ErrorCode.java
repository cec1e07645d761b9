package dev.currant.protocol;

/** The first word of an error reply. */
public enum ErrorCode {
  /** A read did not reach its confidence before the deadline. */
  DEADLINE,
  /** The request was not accepted. Such a write never appears. */
  UNAVAILABLE,
  /** A write was not confirmed before the deadline. It may still appear. */
  UNKNOWN,
  /** The node is overloaded and did nothing. */
  BUSY,
  /** The connection has not authenticated. */
  NOAUTH,
  /** The connection's password does not permit the command. */
  NOPERM,
  /** The node is catching up. Only {@code PING} and {@code HEALTH} reply with this code. */
  LOADING,
  /** An update's MIN, MAX, IFVERSION or SEQUENCE condition failed. Nothing was done. */
  CONFLICT,
  /** The command needs a string and the key has a hash, or the reverse. Nothing was done. */
  WRONGTYPE,
  /** The request is malformed or unsupported. */
  ERR;

  /**
   * Returns whether a write with this error may have a version, or may have been evaluated against
   * the key's row. An earlier write of the key must then not be sent again.
   */
  public boolean mayHaveReachedRow() {
    return switch (this) {
      case UNKNOWN, CONFLICT, WRONGTYPE, ERR -> true;
      case DEADLINE, UNAVAILABLE, BUSY, NOAUTH, NOPERM, LOADING -> false;
    };
  }
}
