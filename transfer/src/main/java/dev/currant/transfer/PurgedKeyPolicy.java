package dev.currant.transfer;

/**
 * What to do with a row that may have been sent, if its key has no value and a purge may have
 * removed the tombstone of a later delete.
 */
public enum PurgedKeyPolicy {
  /** Ends the run with an error. */
  FAIL,
  /** Writes the row, which undoes such a delete. */
  WRITE,
  /** Leaves the row out, even if it was never written. */
  SKIP
}
