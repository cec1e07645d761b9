package dev.currant.simulation.node;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.update.Update;
import dev.currant.core.update.UpdateReply;
import dev.currant.protocol.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * A client's request as a node sees it. Exactly one of the reply methods is called, on the node.
 */
public interface Request {
  long NO_CLIENT_CLOCK = -1;
  int NO_BATCH = 0;

  boolean isWrite();

  int getKeyIndex();

  /** Returns the value of a write, or null for a delete. */
  byte @Nullable [] getValue();

  /** Returns null unless the write is an atomic update. Updates with one batch id form a group. */
  default @Nullable Update getUpdate() {
    return null;
  }

  /** Returns the client's clock at sending, or {@link #NO_CLIENT_CLOCK}. */
  long getClientClockNanos();

  /** Consecutive writes with one id have equal options, and may be coordinated as a batch. */
  default int getBatchId() {
    return NO_BATCH;
  }

  /** Sets every option that the client sends. */
  void copyOptionsTo(RequestOptions options);

  /** Reports the deadline clock of a node as it starts to handle the request. */
  default void observeUnixMillis(long unixMillis) {}

  /** Precedes a successful reply, whose token also gets {@code SlotAccess.getFenceClock}. */
  default void receiveFenceClock(long fenceClock) {}

  /** Must not retain {@code result}. */
  void replyToRead(ReadResult result, long sessionClock);

  /** Precedes {@link #replyToWrite} for an update. */
  default void receiveUpdateReply(UpdateReply reply) {}

  void replyToWrite(long version, long sessionClock);

  void replyWithError(ErrorCode code, String message);
}
