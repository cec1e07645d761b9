package dev.currant.server.io;

import dev.currant.server.resp.RespWriter;

/**
 * The work that one connection may do before the others of its I/O thread run, counted without a
 * clock. Owned by that thread. See journal/large-values.md.
 */
final class WorkQuantum {
  private static final long MAX_COPIED_BYTES = 1 << 20;
  private static final long MAX_WAITING_READ_COUNT = 64;

  private final RespWriter writer;
  private final ReplyQueue replies;
  private long endBytes;
  private long endReadCount;

  WorkQuantum(RespWriter writer, ReplyQueue replies) {
    this.writer = writer;
    this.replies = replies;
  }

  void beginQuantum() {
    endBytes = writer.getTotalWorkBytes() + MAX_COPIED_BYTES;
    endReadCount = replies.getTotalReadCount() + MAX_WAITING_READ_COUNT;
  }

  boolean hasRemainder() {
    return writer.getTotalWorkBytes() < endBytes && replies.getTotalReadCount() < endReadCount;
  }
}
