package dev.currant.protocol;

/** Error texts that clients recognize. */
public final class ErrorDetails {
  /** Follows {@code ERR} in the reply to the first plaintext command, whatever that is. */
  public static final String TLS_REQUIRED = "this node requires TLS";

  /** Starts the {@code UNAVAILABLE} detail of an expired write. The clock follows in decimal. */
  public static final String EXPIRED_WRITE_PREFIX = "BEFORE has passed; the shard's clock is ";

  /** Follows {@code UNAVAILABLE} if the slot is moving, or has moved. Nothing was written. */
  public static final String SLOT_NOT_SERVED = "this replica does not serve the slot now";

  /** Ends the {@code ERR} of a command, or of one of its keys, whose reply would be too large. */
  public static final String REPLY_LIMIT_SUFFIX = " bytes; request fewer keys";

  public static final String FOREIGN_TOKEN = "session token belongs to another cluster";

  /** Follows {@code UNAVAILABLE} in one replica's reply to {@code CHANGES}. */
  public static final String CURSOR_BEFORE_LOG = "this replica's log starts after the cursor";

  /** Follows {@code ERR} once every replica has replied {@link #CURSOR_BEFORE_LOG}. */
  public static final String CURSOR_EXPIRED =
      "the cursor has expired: no replica's log reaches back to it; start again with a full export";

  /** Follows {@code ERR} in the reply to a write with {@code BACKFILL}. */
  public static final String BACKFILL_AFTER_PURGE =
      "BACKFILL could revive deleted keys, because tombstones were already purged; migrate into a new cluster with purge_tombstones=false";

  /** Follows {@code ERR} in the reply to a write with {@code BACKFILL}. */
  public static final String BACKFILL_AFTER_LOSS =
      "BACKFILL could undo writes, deletes and restored rows, because the key's shard was erased or recovered by force, or lost a disk while another voter rebooted; take a new dump, and add IGNORELOSSES";

  /** Follows {@code ERR} in the reply to a write with {@code BACKFILL}. Only that row fails. */
  public static final String BACKFILL_AFTER_UPDATE =
      "the row was not loaded, because an atomic update found its key missing; write or delete the key without BACKFILL";

  /** Follows {@code ERR} in the reply to a write with {@code MAXVERSION}. */
  public static final String MAX_VERSION_EXCEEDED =
      "the key's version is above MAXVERSION; nothing was written";

  /** Follows {@code ERR} in the reply to a request that only the tools of earlier releases send. */
  public static final String EARLIER_IMPORT =
      "import, delete and restore of this release can skip rows; use those of release 0.4.0 or later";

  /**
   * Follows {@code DEADLINE} or {@code UNAVAILABLE} if {@code CLOCK} shows a request as too old.
   */
  public static final String EXPIRED_IN_SOCKET = "the deadline passed before the request was read";

  /** Follows {@code BUSY} if {@code CLOCK} shows that a request has used half of its time. */
  public static final String DELAYED_IN_SOCKET = "the request waited for over half its deadline";

  public static final String ABANDONED_WRITE =
      "the client closed the connection while the write waited";

  /** Follows {@code UNAVAILABLE}. No other replica may take the write instead. */
  public static final String OVERTAKEN_WRITE =
      "the node was paused, and the key was written while the write waited";

  public static final String SLOW_DISK_PREFIX = "the disk is ";

  /** Precedes the error that the second attempt of an update got. */
  public static final String FAILED_REPETITION_PREFIX =
      "the update was not confirmed, and its repetition got ";

  /** Follows {@code UNAVAILABLE} from a read replica whose row is overdue. */
  public static final String EXPIRY_NEEDS_VOTER = "only a voter can expire the key";

  /** Follows {@code DEADLINE} for a read of an overdue row. */
  public static final String EXPIRY_UNCONFIRMED = "the key's expiry was not confirmed in time";

  /** Follows {@code UNAVAILABLE} from a read replica whose streams lag. */
  public static final String SESSION_NEEDS_VOTER =
      "the streams lag, and only the region's voter can keep the session";

  /** Follows {@code BUSY} in place of a connection's first reply, and precedes the limit. */
  public static final String CONNECTION_LIMIT_PREFIX = "max_connections is ";

  private ErrorDetails() {}
}
