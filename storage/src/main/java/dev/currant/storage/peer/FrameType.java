package dev.currant.storage.peer;

/** The messages of a bulk connection. Their order is part of the protocol. */
enum FrameType {
  /** Donor: still working. */
  HEARTBEAT,

  /** Donor: a UTF-8 reason; the connection ends. */
  ERROR,

  /**
   * Transfer id, since clock, resume id, resume clock, whether a faster snapshot is acceptable, and
   * the clock below which a snapshot is required.
   */
  REPLAY_REQUEST,

  /** Donor: resume id, approximate size. {@link #ENTRIES} and {@link #END} follow. */
  REPLAY_START,

  /**
   * Donor: resume id, the floor of its log, the clock that every slot needs, first and last slot in
   * use, approximate size.
   */
  SNAPSHOT_REQUIRED,

  /**
   * Transfer id, first slot, end slot, and the epoch and loss sequence of the move or 0. {@link
   * #SNAPSHOT_START}, {@link #ROWS} and {@link #END} answer it.
   */
  SNAPSHOT_REQUEST,

  /** Donor: the clock by which the rows include every committed entry, and its slot manifest. */
  SNAPSHOT_START,

  /** A {@link DigestRange}, then hashes of keys to leave out. {@link #DIGEST} answers it. */
  DIGEST_REQUEST,

  /** Donor: the digest, then hashes of further keys that it left out. */
  DIGEST,

  /** A {@link DigestRange}, then key hashes with versions. {@link #ENTRIES} answer it. */
  REPAIR_REQUEST,

  /**
   * Donor: its clock, the last batch sent in full or, in a repair, its {@code visibleThrough}, and
   * encoded entries.
   */
  ENTRIES,

  /** Donor: its clock, its purge bound and stored rows. */
  ROWS,

  /** Donor: its clock, its {@code visibleThrough} after a replay or else 0, and its purge bound. */
  END,

  /** A staging id and the rows of a batch. It has no answer. */
  BATCH,

  /** Empty. {@link #HOT_KEYS} and {@link #END} answer it. */
  HOT_KEYS_REQUEST,

  /** Donor: its clock, and keys that each follow their 16-bit length. */
  HOT_KEYS,
  /** A message about a slot move. It has no answer. */
  MOVE_MESSAGE,
  /** A move's epoch and loss sequence, or 0, and a set of slots. {@link #SIZE} answers it. */
  SIZE_REQUEST,
  /**
   * Donor: the approximate size of all its rows and of those in the request's slots, and the move's
   * current attempt.
   */
  SIZE,
  /**
   * A move's epoch, loss sequence, since clock, {@link LogPosition} and slots. An empty {@link
   * #SNAPSHOT_REQUIRED} may answer it.
   */
  CHANGES_REQUEST,
  /** Donor: its final attempt. {@link #ENTRIES}, {@link #END} and {@link #LOG_POSITION} follow. */
  CHANGES_START,
  /** Donor: the last batch that it sent. */
  LOG_POSITION,
  /**
   * Empty, and answered in kind. A connection that ends without it after a snapshot request shows
   * that the transfer has failed.
   */
  SNAPSHOT_RECEIVED,
  /** Donor: its loss sequence, in place of a move's rows that were requested with another. */
  LOSS_SEQUENCE
}
