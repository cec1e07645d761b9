package dev.currant.server.request;

import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.api.WaitReason;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.EntryBatch;
import dev.currant.core.spi.RowAttributes;
import dev.currant.core.spi.RowBatch;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.Slots;
import dev.currant.protocol.Versions;
import dev.currant.server.io.ReplyQueue;
import dev.currant.server.resp.Arguments;
import dev.currant.server.resp.RespWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A tagged {@code CMSET} or {@code CMDEL} with {@code BULK} whose keys this node stores. The local
 * replica coordinates its rows in batches; those that it refuses are attempted singly, like any
 * write.
 */
public final class BatchWriteRequest extends KeyRequest {
  private static final byte[] NO_KEY = {};

  private final Dispatcher dispatcher;
  private final List<Batch> batches = new ArrayList<>(1);

  public BatchWriteRequest(
      ReplyQueue queue, Dispatcher dispatcher, KeyOrder order, RequestSettings settings) {
    super(queue, dispatcher, order, settings);
    this.dispatcher = dispatcher;
  }

  /**
   * Copies the rows, or returns false if another shard stores a key. {@code attributeList} may be
   * empty.
   */
  public boolean tryAddRows(
      Arguments arguments,
      int firstIndex,
      int endIndex,
      boolean hasValues,
      List<KeyAttributes> attributeList) {
    int step = hasValues ? 2 : 1;
    Batch batch = addBatch(arguments, firstIndex, endIndex, step);
    byte[] buffer = arguments.getBuffer();
    for (int index = firstIndex; index < endIndex; index += step) {
      int keyOffset = arguments.getOffset(index);
      int keyLength = arguments.getLength(index);
      int slot = Slots.computeSlot(buffer, keyOffset, keyLength);
      if (!dispatcher.shard.ownsSlot(slot)) {
        return false;
      }
      int valueOffset = hasValues ? arguments.getOffset(index + 1) : 0;
      KeyAttributes attributes =
          attributeList.isEmpty()
              ? KeyAttributes.NONE
              : attributeList.get((index - firstIndex) / step);
      int valueLength =
          hasValues && !attributes.isDeleted()
              ? arguments.getLength(index + 1)
              : RowBatch.TOMBSTONE_LENGTH;
      while (!batch.rows.tryAddRow(
          buffer,
          keyOffset,
          keyLength,
          buffer,
          valueOffset,
          valueLength,
          RowAttributes.createFrom(attributes),
          slot)) {
        batch = addBatch(arguments, index, endIndex, step);
      }
    }
    return true;
  }

  private Batch addBatch(Arguments arguments, int firstIndex, int endIndex, int step) {
    int expectedBytes = 0;
    int batchEndIndex = Math.min(endIndex, firstIndex + step * RowBatch.MAX_ROW_COUNT);
    for (int index = firstIndex; index < batchEndIndex; index += step) {
      expectedBytes +=
          RowBatch.ROW_HEADER_BYTES
              + arguments.getLength(index)
              + (step == 1 ? 0 : arguments.getLength(index + 1));
    }
    Batch batch = new Batch(new RowBatch(expectedBytes));
    batches.add(batch);
    operations.add(batch.operation);
    return batch;
  }

  @Override
  boolean isPlainSet() {
    return false;
  }

  @Override
  boolean needsOrder() {
    return false;
  }

  @Override
  protected long getSizeBytes() {
    return super.getSizeBytes()
        + batches.stream().mapToLong(batch -> batch.rows.getSizeBytes()).sum();
  }

  @Override
  void startOperations() {
    batches.forEach(Batch::submitRows);
  }

  @Override
  protected void writeReply(RespWriter writer) {
    writer.writeArrayHeader(2);
    writer.writeArrayHeader(batches.stream().mapToInt(batch -> batch.rows.getRowCount()).sum());
    batches.forEach(batch -> batch.writeItems(writer));
    writer.writeToken(settings.token);
  }

  /** Its callback methods run on any thread. */
  private final class Batch implements RequestCallback<Long> {
    final RowBatch rows;

    /** Stands for the whole batch; its outcome has the batch's version. */
    final Operation operation = new Operation(BatchWriteRequest.this, NO_KEY, 0, true, null);

    /** One for each row if they are attempted singly, else empty. */
    private final List<Operation> rowOperations = new ArrayList<>();

    private @Nullable LocalReplicaView coordinator;

    /** The rows of a committed backfill that {@link BackfillVerifier} has failed. */
    private Map<Integer, Outcome> failuresByRowIndex = Map.of();

    Batch(RowBatch rows) {
      this.rows = rows;
    }

    void submitRows() {
      long nowNanos = dispatcher.getClock().getMonotonicNanos();
      operation.deadlineNanos = settings.computeDeadlineNanos(nowNanos);
      LocalReplicaView replica = dispatcher.shard.getServingView();
      if (replica == null) {
        attemptRowsSingly();
      } else if (settings.options.backfill && dispatcher.writes.backfillVerifier.isBacklogged()) {
        operation.completeOperation(
            Outcome.createFailure(
                ErrorCode.BUSY, "backfills arrive faster than their keys are read"));
      } else if (!dispatcher.writes.rejectLateWrite(operation, nowNanos)) {
        coordinator = replica;
        beginWait(operation, WaitReason.REPLICATION, nowNanos);
        RequestOptions options =
            dispatcher.shard.copyOptions(settings, operation.deadlineNanos - nowNanos);
        replica.instance().replica().submitBatch(rows, options, this);
      }
    }

    @Override
    public boolean isAbandoned() {
      return wasAbandoned();
    }

    @Override
    public void onSuccess(Long batchVersion) {
      if (settings.options.backfill) {
        dispatcher.writes.backfillVerifier.verifyRows(
            Objects.requireNonNull(coordinator),
            IntStream.range(0, rows.getRowCount()).mapToObj(this::copyKey).toList(),
            operation.deadlineNanos,
            failures -> completeBatch(batchVersion, failures));
      } else {
        dispatcher.executeTask(() -> completeBatch(batchVersion, Map.of()));
      }
    }

    private byte[] copyKey(int rowIndex) {
      int offset = rows.getKeyOffset(rowIndex);
      return Arrays.copyOfRange(rows.getBytes(), offset, offset + rows.getKeyLength(rowIndex));
    }

    private void completeBatch(long batchVersion, Map<Integer, Outcome> failures) {
      failuresByRowIndex = failures;
      dispatcher.shard.mergeSessionClock(settings.token, Objects.requireNonNull(coordinator));
      operation.completeOperation(Outcome.createWrite(batchVersion));
    }

    @Override
    public void onFailure(ErrorCode code, String message) {
      dispatcher.executeTask(
          () -> {
            if (code == ErrorCode.UNAVAILABLE) {
              dispatcher.shard.beginPipeline();
              attemptRowsSingly();
            } else {
              for (int index = 0; index < rows.getRowCount(); index++) {
                dispatcher.writes.recordWriteFailure(
                    code, Objects.requireNonNull(coordinator), rows.getSlot(index));
              }
              operation.completeOperation(Outcome.createFailure(code, message));
            }
          });
    }

    private void attemptRowsSingly() {
      addUnfinishedOperations(rows.getRowCount());
      for (int index = 0; index < rows.getRowCount(); index++) {
        Entry row = rows.createEntry(index, Versions.NEVER_WRITTEN);
        Operation write =
            new Operation(
                BatchWriteRequest.this, row.getKey(), row.getSlot(), true, row.getValue());
        write.deadlineNanos = operation.deadlineNanos;
        write.hasDeadline = true;
        write.attributes = RowReplies.describeAttributes(row.getValue(), row.getAttributes());
        rowOperations.add(write);
        dispatcher.startOperation(write);
      }
      operation.completeOperation(Outcome.createWrite(Versions.NEVER_WRITTEN));
    }

    void writeItems(RespWriter writer) {
      for (int index = 0; index < rows.getRowCount(); index++) {
        Outcome outcome =
            failuresByRowIndex.isEmpty()
                ? operation.getOutcome()
                : failuresByRowIndex.getOrDefault(index, operation.getOutcome());
        if (!rowOperations.isEmpty()) {
          WriteRequest.writeItem(writer, rowOperations.get(index).getOutcome());
        } else if (outcome.isFailure()) {
          WriteRequest.writeItem(writer, outcome);
        } else {
          writer.writeVersion(EntryBatch.computeRowVersion(outcome.version, index));
        }
      }
    }
  }
}
