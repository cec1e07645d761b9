package dev.currant.core.move;

/**
 * The highest {@code PurgeState} bound and reader clock among the earlier owners of a slot. An
 * owner's loss of rows raises {@code readerClock} too, since it leaves no tombstones either.
 */
public record PurgeHistory(long bound, long readerClock) {
  static final PurgeHistory NONE = new PurgeHistory(0, 0);

  PurgeHistory mergeHistory(PurgeHistory other) {
    return new PurgeHistory(Math.max(bound, other.bound), Math.max(readerClock, other.readerClock));
  }
}
