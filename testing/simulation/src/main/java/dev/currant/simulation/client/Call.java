package dev.currant.simulation.client;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestOptions;
import dev.currant.history.Operation;
import dev.currant.history.OperationBuffer;
import dev.currant.history.ReadRecord;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorDetails;
import dev.currant.protocol.Versions;
import dev.currant.simulation.check.LinearizabilityCheck.Position;
import dev.currant.simulation.check.Violation;
import dev.currant.simulation.runtime.Durations;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One read or write, from the client's choices to its outcome. It is resent only after a shard
 * refused its slot.
 */
final class Call extends RecordedCall {
  static final long DEFAULT_TIMEOUT_NANOS = Durations.SECOND;

  private final Clients clients;

  // The sender may change these before Clients.sendCall.
  int nodeIndex;
  @Nullable Session session;

  /** Whether a read must go to {@link #nodeIndex}, and not to any node of that region. */
  boolean pinned;

  long timeoutNanos = DEFAULT_TIMEOUT_NANOS;
  int batchId = NO_BATCH;
  boolean isBackfill;
  long maxReplacedVersion = Versions.MAX_VERSION;
  Consumer<Call> completionListener = _ -> {};

  // Clients.sendCall sets these.
  long clientClockNanos;
  long foreignSessionClock;
  boolean isTokenless;
  Position startPosition = Position.START;
  int shardIndex;
  boolean isRerouted;

  // The reply sets these.
  long replySessionClock;
  String errorMessage = "";

  /** Creates a call from the client of a region to the node of the same region. */
  Call(Clients clients, boolean isWrite, int keyIndex, int regionIndex) {
    super(isWrite, keyIndex, regionIndex);
    this.clients = clients;
    this.nodeIndex = regionIndex;
    this.confidence = 1;
  }

  @Override
  public byte @Nullable [] getValue() {
    return clients.getWrittenValues().getValue(writeId);
  }

  @Override
  public long getClientClockNanos() {
    return clientClockNanos;
  }

  @Override
  public int getBatchId() {
    return batchId;
  }

  @Override
  public void copyOptionsTo(RequestOptions options) {
    options.confidence = confidence;
    options.quorum = mode != ReadRecord.Mode.DYNAMIC;
    options.tokenless = isTokenless;
    options.backfill = isBackfill;
    options.maxReplacedVersion = maxReplacedVersion;
    options.timeoutNanos = timeoutNanos;
    options.sessionClock = foreignSessionClock;
  }

  @Override
  public void replyToRead(ReadResult result, long sessionClock) {
    writeId = clients.getWrittenValues().identifyValue(keyIndex, result.row);
    setReadResult(result);
    replySessionClock = sessionClock;
    clients.transmitReply(this);
  }

  @Override
  public void replyToWrite(long version, long sessionClock) {
    if (Versions.isBackfill(version) != isBackfill) {
      throw new Violation(
          "BACKFILL", "a write with backfill=" + isBackfill + " got version " + version);
    }
    this.version = version;
    replySessionClock = sessionClock;
    clients.transmitReply(this);
  }

  @Override
  public void replyWithError(ErrorCode code, String message) {
    errorCode = code;
    errorMessage = message;
    if (message.equals(ErrorDetails.SLOT_NOT_SERVED) && clients.tryOtherShard(this)) {
      return;
    }
    clients.transmitReply(this);
  }

  void recordOperation(OperationBuffer history, long receivedNanos) {
    int sessionId = session == null ? Operation.NO_SESSION : session.id();
    addRecord(history, receivedNanos, sessionId, isWrite && getValue() == null);
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%s of key %d, region %d to node %d of shard %d, session %s, sent at %.3f ms: %s",
        isBackfill
            ? "backfill"
            : isWrite
                ? (batchId == NO_BATCH ? "write" : "batched write")
                : mode + " read at p=" + confidence,
        keyIndex,
        regionIndex,
        nodeIndex,
        shardIndex,
        session == null ? "none" : session.id(),
        sentNanos / 1e6,
        hasSucceeded()
            ? "version " + version + (isWrite ? "" : " by " + path)
            : errorCode + " " + errorMessage);
  }
}
