package dev.currant.simulation.client;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestOptions;
import dev.currant.history.Operation;
import dev.currant.history.OperationBuffer;
import dev.currant.history.ReadRecord;
import dev.currant.history.WriteRecord;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ReadPath;
import dev.currant.simulation.node.Request;
import dev.currant.simulation.runtime.Durations;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One read or write, from the client's choices to its outcome. It is sent once and never resent.
 */
final class Call implements Request {
  static final long DEFAULT_TIMEOUT_NANOS = Durations.SECOND;

  private final Clients clients;
  final boolean isWrite;
  final int keyIndex;
  final int regionIndex;

  // The sender may change these before Clients.sendCall.
  int nodeIndex;
  @Nullable Session session;
  ReadRecord.Mode mode = ReadRecord.Mode.DYNAMIC;
  double confidence = 1;
  long timeoutNanos = DEFAULT_TIMEOUT_NANOS;
  int batchId = NO_BATCH;
  Consumer<Call> completionListener = _ -> {};

  // Clients.sendCall sets these.
  long sentNanos;
  long clientClockNanos;
  long foreignSessionClock;

  /** The id of this write, or of the write whose value this read returned. */
  int writeId;

  // The reply sets these.
  long version;
  long replySessionClock;
  ReadPath path = ReadPath.QUORUM;
  @Nullable ErrorCode errorCode;
  private String errorMessage = "";
  private double statedConfidence;

  /** Creates a call from the client of a region to the node of the same region. */
  Call(Clients clients, boolean isWrite, int keyIndex, int regionIndex) {
    this.clients = clients;
    this.isWrite = isWrite;
    this.keyIndex = keyIndex;
    this.regionIndex = regionIndex;
    this.nodeIndex = regionIndex;
  }

  @Override
  public boolean isWrite() {
    return isWrite;
  }

  @Override
  public int getKeyIndex() {
    return keyIndex;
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
    options.timeoutNanos = timeoutNanos;
    options.sessionClock = foreignSessionClock;
  }

  @Override
  public void replyToRead(ReadResult result, long sessionClock) {
    writeId = clients.getWrittenValues().identifyValue(keyIndex, result.row);
    path = result.path;
    statedConfidence = result.confidence;
    version = result.row.version;
    replySessionClock = sessionClock;
    clients.transmitReply(this);
  }

  @Override
  public void replyToWrite(long version, long sessionClock) {
    this.version = version;
    replySessionClock = sessionClock;
    clients.transmitReply(this);
  }

  @Override
  public void replyWithError(ErrorCode code, String message) {
    errorCode = code;
    errorMessage = message;
    clients.transmitReply(this);
  }

  boolean hasSucceeded() {
    return errorCode == null;
  }

  /** Adds this completed call to {@code history}, unless it is a failed read. */
  void recordOperation(OperationBuffer history, long receivedNanos) {
    int sessionId = session == null ? Operation.NO_SESSION : session.id();
    if (isWrite) {
      history.addWrite(
          new WriteRecord(
              sentNanos,
              receivedNanos,
              keyIndex,
              sessionId,
              writeId,
              getValue() == null,
              getWriteOutcome(),
              version));
    } else if (hasSucceeded()) {
      history.addRead(
          new ReadRecord(
              sentNanos,
              receivedNanos,
              keyIndex,
              sessionId,
              regionIndex,
              mode,
              confidence,
              writeId,
              version,
              statedConfidence,
              path));
    }
  }

  private WriteRecord.Outcome getWriteOutcome() {
    if (hasSucceeded()) {
      return WriteRecord.Outcome.ACKNOWLEDGED;
    }
    return errorCode == ErrorCode.UNKNOWN
        ? WriteRecord.Outcome.UNKNOWN
        : WriteRecord.Outcome.REJECTED;
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%s of key %d, region %d to node %d, session %s, sent at %.3f ms: %s",
        isWrite ? "write" : mode + " read at p=" + confidence,
        keyIndex,
        regionIndex,
        nodeIndex,
        session == null ? "none" : session.id(),
        sentNanos / 1e6,
        hasSucceeded()
            ? "version " + version + (isWrite ? "" : " by " + path)
            : errorCode + " " + errorMessage);
  }
}
