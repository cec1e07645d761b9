package dev.currant.stress;

/** What a reader saw of a write that had completed before the read started. */
public enum ReadOutcome {
  CURRENT,
  NO_ANSWER,
  STALE,
  TORN
}
