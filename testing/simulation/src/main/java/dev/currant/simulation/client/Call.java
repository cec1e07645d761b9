package dev.currant.simulation.client;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Row;
import dev.currant.core.update.Expiry;
import dev.currant.core.update.Update;
import dev.currant.core.update.UpdateReply;
import dev.currant.history.Operation;
import dev.currant.history.OperationBuffer;
import dev.currant.history.ReadRecord;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorDetails;
import dev.currant.protocol.Versions;
import dev.currant.simulation.check.LinearizabilityCheck.Position;
import dev.currant.simulation.check.UpdateCheck;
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

  /** If set, the write is an atomic update. {@link #expectedId} is the operand of {@code EQUAL}. */
  Update.@Nullable Condition condition;

  int expectedId = ReadRecord.MISSING_VALUE;
  Expiry expiry = Expiry.NONE;

  /** Whether the update only applies {@link #expiry}. */
  boolean keepsValue;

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
  long lowestUnixMillis = Long.MAX_VALUE;
  int observedId = UpdateCheck.NO_OBSERVATION;
  boolean isSkipped;
  boolean precedesFinalization;
  long expiryUnixMillis;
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
  public @Nullable Update getUpdate() {
    if (condition == null) {
      return null;
    }
    if (keepsValue) {
      return new Update.Expire(expiry, /* conditionMask= */ 0, /* returnsValue= */ true);
    }
    byte[] expectedValue =
        expectedId < 0 || condition != Update.Condition.EQUAL
            ? null
            : clients.getWrittenValues().getValue(expectedId);
    return new Update.Replace(
        getValue(),
        condition == Update.Condition.EQUAL && expectedValue == null
            ? Update.Condition.ABSENT
            : condition,
        expectedValue,
        /* returnsValue= */ true,
        expiry);
  }

  @Override
  public void receiveUpdateReply(UpdateReply reply) {
    Row row = new Row();
    row.copyFrom(new Entry(new byte[0], reply.value(), reply.version()));
    observedId = clients.getWrittenValues().identifyValue(keyIndex, row);
    isSkipped = !reply.isApplied();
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
    options.awaitsOwnWrites = options.quorum;
    options.tokenless = isTokenless;
    options.backfill = isBackfill;
    options.ignoresLosses = isBackfill;
    options.ttlMillis = expiry.millis();
    options.maxReplacedVersion = maxReplacedVersion;
    options.timeoutNanos = timeoutNanos;
    options.fallbackNanos = fallbackNanos;
    options.sessionClock = foreignSessionClock;
  }

  @Override
  public void observeUnixMillis(long unixMillis) {
    lowestUnixMillis = Math.min(lowestUnixMillis, unixMillis);
  }

  @Override
  public void replyToRead(ReadResult result, long sessionClock) {
    writeId = clients.getWrittenValues().identifyValue(keyIndex, result.row);
    setReadResult(result);
    expiryUnixMillis = result.row.getDeadlineMillis();
    replySessionClock = Math.min(sessionClock, result.commitClock);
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
    if (message.equals(ErrorDetails.EXPIRY_NEEDS_VOTER)
        || message.equals(ErrorDetails.SESSION_NEEDS_VOTER)) {
      clients.forwardToVoter(this);
      return;
    }
    clients.transmitReply(this);
  }

  void recordOperation(OperationBuffer history, long receivedNanos) {
    int sessionId = session == null ? Operation.NO_SESSION : session.id();
    addRecord(history, receivedNanos, sessionId, isWrite && getValue() == null);
  }

  UpdateCheck.Operation describeOperation(long receivedNanos, boolean isWithinTimingAssumption) {
    UpdateCheck.Kind kind;
    if (isWrite) {
      kind = condition == null ? UpdateCheck.Kind.WRITE : UpdateCheck.Kind.UPDATE;
    } else if (hasFallenBack()) {
      kind = UpdateCheck.Kind.ESTIMATED_READ;
    } else if (mode != ReadRecord.Mode.DYNAMIC) {
      kind = UpdateCheck.Kind.QUORUM_READ;
    } else {
      kind =
          confidence == 1 && isWithinTimingAssumption
              ? UpdateCheck.Kind.PROVEN_READ
              : UpdateCheck.Kind.ESTIMATED_READ;
    }
    UpdateCheck.Effect effect = UpdateCheck.Effect.NONE;
    if (errorCode == ErrorCode.UNKNOWN) {
      effect = UpdateCheck.Effect.UNKNOWN;
    } else if (isWrite && hasSucceeded() && !isSkipped) {
      effect = UpdateCheck.Effect.APPLIED;
    }
    return new UpdateCheck.Operation(
        kind,
        keyIndex,
        session == null ? UpdateCheck.NO_SESSION : session.id(),
        sentNanos,
        receivedNanos,
        effect,
        isWrite && getValue() != null ? writeId : ReadRecord.MISSING_VALUE,
        !isWrite && hasSucceeded() ? writeId : observedId,
        version);
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%s of key %d, region %d to node %d of shard %d, session %s, sent at %.3f ms: %s",
        isBackfill
            ? "backfill"
            : isWrite
                ? (batchId == NO_BATCH ? "" : "batched ")
                    + (condition == null ? "write" : condition + " update")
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
