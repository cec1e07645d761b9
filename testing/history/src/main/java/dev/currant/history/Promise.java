package dev.currant.history;

/** The checks: one per promise, and one for the answers that claim certainty. */
public enum Promise {
  DURABILITY("an acknowledged write is never lost or overtaken by an earlier one"),
  WRITTEN_VALUES("every read returns a value that was written, with its version"),
  STALE_BOUND("at most 1-p of any window of dynamic reads is stale"),
  SESSIONS("a client never sees a version go backwards"),
  CONFIDENCE("no answer has a confidence below the requested p"),
  CERTAIN_READS("path watermark, path quorum and confidence 1 are never stale");

  private final String description;

  Promise(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
