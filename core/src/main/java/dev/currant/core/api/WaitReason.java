package dev.currant.core.api;

import java.util.Locale;

/** Why a request was not answered at once. */
public enum WaitReason {
  NONE,

  /** The row was not cached. */
  DISK,

  /** The peers' watermarks did not cover the start of the read. */
  WATERMARK,

  /** The read asked for a quorum. */
  QUORUM,

  /** The session had seen another region later than this replica had heard from it. */
  SESSION,

  /** A write of the key was not known to be committed, but may have been seen elsewhere. */
  PENDING_WRITE,

  /** The key has no value, and a new purge bound was not on W disks yet. */
  PURGE_BOUND,

  /** A read without a token waited until a recent write had certainly taken effect. */
  DUE_TIME,

  /** A read without a token waited for one hold, since a recent write had no due time. */
  HOLD,

  /** The row's deadline had come, and its expiry was not certain yet. */
  EXPIRY,

  /** A write waited for its version, its votes and its hold. */
  REPLICATION,

  /** A write waited until its slot had moved. */
  HANDOFF,

  /** Another node executed the request. */
  FORWARDING,

  /** The request could not start before an earlier command of its connection had ended. */
  EARLIER_COMMAND,

  /** The reply could not leave before earlier replies of its connection. */
  EARLIER_REPLY;

  private final String wireName = name().toLowerCase(Locale.ROOT);

  public String getWireName() {
    return wireName;
  }
}
