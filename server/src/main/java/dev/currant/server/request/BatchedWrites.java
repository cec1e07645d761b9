package dev.currant.server.request;

import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.EntryBatch;
import dev.currant.core.spi.RowBatch;
import dev.currant.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;

/** Bulk writes of one command that the local replica coordinates as one batch. */
final class BatchedWrites implements RequestCallback<Long> {
  private final Dispatcher dispatcher;
  private final LocalReplicaView replica;
  private final RowBatch rows = new RowBatch();
  private final List<Operation> operations = new ArrayList<>();

  private BatchedWrites(Dispatcher dispatcher, LocalReplicaView replica) {
    this.dispatcher = dispatcher;
    this.replica = replica;
  }

  /** Starts all writes of a request that needs no order. Call it on the I/O thread. */
  static void startWrites(Dispatcher dispatcher, List<Operation> operations) {
    LocalReplicaView replica = dispatcher.getServingView();
    BatchedWrites batch = null;
    for (Operation operation : operations) {
      if (replica == null || !dispatcher.ownsSlot(operation.slot)) {
        dispatcher.startOperation(operation);
        continue;
      }
      while (batch == null || !batch.tryAddWrite(operation)) {
        if (batch != null) {
          batch.submitRows();
        }
        batch = new BatchedWrites(dispatcher, replica);
      }
    }
    if (batch != null) {
      batch.submitRows();
    }
  }

  /** Runs on the replica thread. */
  @Override
  public void onSuccess(Long batchVersion) {
    dispatcher.executeTask(
        () -> {
          dispatcher.mergeSessionClock(getSettings().token, replica);
          for (int index = 0; index < operations.size(); index++) {
            long version = EntryBatch.computeRowVersion(batchVersion, index);
            operations.get(index).completeOperation(Outcome.createWrite(version));
          }
        });
  }

  /** Runs on any thread. Rows that the replica refused as a batch are attempted singly. */
  @Override
  public void onFailure(ErrorCode code, String message) {
    dispatcher.executeTask(
        () -> {
          if (code == ErrorCode.UNAVAILABLE) {
            attemptRowsSingly();
          } else {
            Outcome failure = Outcome.createFailure(code, message);
            operations.forEach(operation -> operation.completeOperation(failure));
          }
        });
  }

  private boolean tryAddWrite(Operation operation) {
    return rows.tryAddRow(operation.key, operation.value, operation.slot)
        && operations.add(operation);
  }

  private void submitRows() {
    long nowNanos = System.nanoTime();
    long deadlineNanos = getSettings().computeDeadlineNanos(nowNanos);
    operations.forEach(operation -> operation.deadlineNanos = deadlineNanos);
    if (deadlineNanos - nowNanos <= 0 || dispatcher.wasPausedSince(getSettings(), nowNanos)) {
      operations.forEach(operation -> dispatcher.attemptOperation(operation, nowNanos));
    } else {
      RequestOptions options = dispatcher.copyOptions(getSettings(), deadlineNanos - nowNanos);
      replica.instance().replica().submitBatch(rows, options, this);
    }
  }

  private void attemptRowsSingly() {
    dispatcher.beginBatch();
    operations.forEach(operation -> dispatcher.attemptOperation(operation, System.nanoTime()));
  }

  private RequestSettings getSettings() {
    return operations.getFirst().request.settings;
  }
}
