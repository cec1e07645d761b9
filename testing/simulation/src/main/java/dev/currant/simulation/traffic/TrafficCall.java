package dev.currant.simulation.traffic;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Row;
import dev.currant.history.Operation;
import dev.currant.history.OperationBuffer;
import dev.currant.history.ReadRecord;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Versions;
import dev.currant.simulation.check.LinearizabilityCheck.Position;
import dev.currant.simulation.client.RecordedCall;
import dev.currant.simulation.load.Flow;
import dev.currant.simulation.runtime.MachineClock;
import dev.currant.simulation.runtime.RandomValues;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request of a {@link RegionClient}. */
final class TrafficCall extends RecordedCall {
  private static final int MIN_VALUE_BYTES = 100;
  private static final int MAX_VALUE_BYTES = 300;

  final Flow flow;
  private final Consumer<TrafficCall> replyListener;

  /** The key's highest version whose coordinator had W votes when this read was sent. */
  long committedVersion;

  /** The key's position when this call was sent. */
  Position startPosition = Position.START;

  boolean isTokenless;
  boolean isDelete;
  int batchId = NO_BATCH;

  /** The size of every value of the key, or 0 if it depends on the write. */
  int fixedValueBytes;

  int nodeIndex;

  /** The request's clock, and then the reply's. */
  long sessionClock;

  /** 0 while the call is open. */
  long receivedNanos;

  TrafficCall(
      Flow flow,
      boolean isWrite,
      int keyIndex,
      int regionIndex,
      long sentNanos,
      Consumer<TrafficCall> replyListener) {
    super(isWrite, keyIndex, regionIndex);
    this.flow = flow;
    this.nodeIndex = regionIndex;
    this.sentNanos = sentNanos;
    this.replyListener = replyListener;
  }

  @Override
  public int getBatchId() {
    return batchId;
  }

  @Override
  public byte @Nullable [] getValue() {
    return isDelete
        ? null
        : ByteBuffer.wrap(RandomValues.createValue(computeValueBytes(writeId), writeId))
            .putInt(writeId)
            .array();
  }

  @Override
  public long getClientClockNanos() {
    return isTokenless ? NO_CLIENT_CLOCK : MachineClock.EPOCH_NANOS + sentNanos;
  }

  @Override
  public void copyOptionsTo(RequestOptions options) {
    options.confidence = confidence;
    options.tokenless = isTokenless;
    options.sessionClock = isTokenless ? 0 : sessionClock;
  }

  @Override
  public void replyToRead(ReadResult result, long sessionClock) {
    setReadResult(result);
    this.sessionClock = sessionClock;
    Row row = result.row;
    if (row.valueLength != Row.NO_VALUE) {
      int storedId = ByteBuffer.wrap(row.valueBuffer).getInt();
      writeId =
          row.valueLength == computeValueBytes(storedId) ? storedId : ReadRecord.CORRUPT_VALUE;
    }
    // The history starts with the run, so a row of the catalog counts as never written.
    version = row.version < MachineClock.EPOCH_NANOS ? Versions.NEVER_WRITTEN : row.version;
    replyListener.accept(this);
  }

  @Override
  public void replyToWrite(long version, long sessionClock) {
    this.version = version;
    this.sessionClock = sessionClock;
    replyListener.accept(this);
  }

  @Override
  public void replyWithError(ErrorCode code, String message) {
    errorCode = code;
    replyListener.accept(this);
  }

  void recordOperation(OperationBuffer history) {
    addRecord(history, receivedNanos, Operation.NO_SESSION, isDelete);
  }

  private int computeValueBytes(int writeId) {
    return fixedValueBytes > 0
        ? fixedValueBytes
        : MIN_VALUE_BYTES + writeId % (MAX_VALUE_BYTES - MIN_VALUE_BYTES + 1);
  }
}
