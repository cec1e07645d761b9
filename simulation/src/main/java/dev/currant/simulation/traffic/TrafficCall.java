package dev.currant.simulation.traffic;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Row;
import dev.currant.history.Operation;
import dev.currant.history.OperationBuffer;
import dev.currant.history.ReadRecord;
import dev.currant.history.WriteRecord;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ReadPath;
import dev.currant.protocol.Versions;
import dev.currant.simulation.node.Request;
import dev.currant.simulation.runtime.MachineClock;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request without a session, to the node of the client's own region. */
final class TrafficCall implements Request {
  private static final int MIN_VALUE_BYTES = 100;
  private static final int MAX_VALUE_BYTES = 300;

  final Flow flow;
  final int keyIndex;
  final int regionIndex;
  final long sentNanos;
  private final boolean isWrite;
  private final Consumer<TrafficCall> replyListener;

  /** The id of this write, or of the write whose value this read returned. */
  int writeId = ReadRecord.MISSING_VALUE;

  double confidence;

  /** The key's highest acknowledged version when this read was sent. */
  long acknowledgedVersion;

  /** The key's highest version whose coordinator had W votes when this read was sent. */
  long savedVersion;

  /** 0 while the call is open. */
  long receivedNanos;

  long version;
  ReadPath path = ReadPath.QUORUM;
  @Nullable ErrorCode errorCode;
  private double statedConfidence;

  TrafficCall(
      Flow flow,
      boolean isWrite,
      int keyIndex,
      int regionIndex,
      long sentNanos,
      Consumer<TrafficCall> replyListener) {
    this.flow = flow;
    this.isWrite = isWrite;
    this.keyIndex = keyIndex;
    this.regionIndex = regionIndex;
    this.sentNanos = sentNanos;
    this.replyListener = replyListener;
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
  public byte[] getValue() {
    return ByteBuffer.allocate(computeValueBytes(writeId)).putInt(writeId).array();
  }

  @Override
  public long getClientClockNanos() {
    return MachineClock.EPOCH_NANOS + sentNanos;
  }

  @Override
  public void copyOptionsTo(RequestOptions options) {
    options.confidence = confidence;
  }

  @Override
  public void replyToRead(ReadResult result, long sessionClock) {
    Row row = result.row;
    if (row.valueLength != Row.NO_VALUE) {
      int storedId = ByteBuffer.wrap(row.valueBuffer).getInt();
      writeId =
          row.valueLength == computeValueBytes(storedId) ? storedId : ReadRecord.CORRUPT_VALUE;
    }
    // The history starts with the run, so a row of the catalog counts as never written.
    version = row.version < MachineClock.EPOCH_NANOS ? Versions.NEVER_WRITTEN : row.version;
    path = result.path;
    statedConfidence = result.confidence;
    replyListener.accept(this);
  }

  @Override
  public void replyToWrite(long version, long sessionClock) {
    this.version = version;
    replyListener.accept(this);
  }

  @Override
  public void replyWithError(ErrorCode code, String message) {
    errorCode = code;
    replyListener.accept(this);
  }

  /** Adds this completed call to {@code history}, unless it is a failed read. */
  void recordOperation(OperationBuffer history) {
    int session = Operation.NO_SESSION;
    if (isWrite) {
      WriteRecord.Outcome outcome = WriteRecord.Outcome.ACKNOWLEDGED;
      if (errorCode != null) {
        boolean mayAppear = errorCode == ErrorCode.UNKNOWN;
        outcome = mayAppear ? WriteRecord.Outcome.UNKNOWN : WriteRecord.Outcome.REJECTED;
      }
      history.addWrite(
          new WriteRecord(
              sentNanos, receivedNanos, keyIndex, session, writeId, false, outcome, version));
    } else if (errorCode == null) {
      history.addRead(
          new ReadRecord(
              sentNanos,
              receivedNanos,
              keyIndex,
              session,
              regionIndex,
              ReadRecord.Mode.DYNAMIC,
              confidence,
              writeId,
              version,
              statedConfidence,
              path));
    }
  }

  private static int computeValueBytes(int writeId) {
    return MIN_VALUE_BYTES + writeId % (MAX_VALUE_BYTES - MIN_VALUE_BYTES + 1);
  }
}
