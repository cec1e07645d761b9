package dev.currant.core.move;

/** The highest {@code PurgeState} bound and reader clock among the earlier owners of a slot. */
public record PurgeHistory(long bound, long readerClock) {
  static final PurgeHistory NONE = new PurgeHistory(0, 0);

  PurgeHistory mergeHistory(PurgeHistory other) {
    return new PurgeHistory(Math.max(bound, other.bound), Math.max(readerClock, other.readerClock));
  }
}
