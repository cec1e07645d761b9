package dev.currant.server.request;

import dev.currant.protocol.ErrorCode;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Orders one connection's unfinished operations on one key. They finish in command order.
 *
 * <ul>
 *   <li>A read waits for earlier writes, and a write for earlier reads.
 *   <li>Consecutive reads run together; each takes the newest version among it and its
 *       predecessors. So a read of the value waits for one of only its length, and one without a
 *       token for one whose row may be unsettled.
 *   <li>Consecutive writes run together if the local replica coordinates all of them, since it
 *       stamps them in order. Otherwise they run one at a time, and of a waiting run of writes that
 *       report no version, only the last is executed.
 * </ul>
 */
final class KeyLane {
  private final Dispatcher dispatcher;
  private final Runnable emptyListener;
  private final ArrayDeque<Operation> running = new ArrayDeque<>(1);
  private final ArrayDeque<Operation> waiting = new ArrayDeque<>(1);
  private @Nullable Outcome newestRead;
  private boolean advancing;

  KeyLane(Dispatcher dispatcher, Runnable emptyListener) {
    this.dispatcher = dispatcher;
    this.emptyListener = emptyListener;
  }

  void addOperation(Operation operation) {
    operation.lane = this;
    waiting.add(operation);
    advanceLane();
  }

  /** Finishes and starts all operations that can. A nested call leaves that to the outer one. */
  void advanceLane() {
    if (advancing) {
      return;
    }
    advancing = true;
    boolean progressed = true;
    while (progressed) {
      progressed = finishFirstOperation() || startNextOperation();
    }
    advancing = false;
    if (running.isEmpty()) {
      emptyListener.run();
    }
  }

  private boolean finishFirstOperation() {
    Operation first = running.peek();
    if (first == null) {
      return false;
    }
    Outcome outcome = first.replacement == null ? first.outcome : first.replacement.outcome;
    if (outcome == null) {
      return false;
    }
    running.remove();
    first.outcome =
        first.write || outcome.isFailure() ? outcome : raiseToNewestRead(first, outcome);
    first.request.finishOperation();
    if (running.isEmpty() && !waiting.isEmpty()) {
      // The next operation must start after this one has ended.
      dispatcher.beginPipeline();
      newestRead = null;
    }
    return true;
  }

  /** A newer version is stale in no more cases, so the read keeps its confidence and path. */
  private Outcome raiseToNewestRead(Operation read, Outcome outcome) {
    if (newestRead == null || outcome.version >= newestRead.version) {
      newestRead = outcome;
      return outcome;
    }
    Outcome raised = newestRead.copyWithConfidence(outcome.confidenceBillionths, outcome.path);
    return read.request.needsValues()
        ? read.request.admitOutcome(raised, Math.max(read.preallocatedBytes, outcome.valueLength))
        : raised;
  }

  private boolean startNextOperation() {
    Operation next = waiting.peek();
    Operation previous = running.peekLast();
    if (next == null || (previous != null && !canOverlap(previous, next))) {
      return false;
    }
    next = removeWaitingRun();
    running.add(next);
    if (previous != null && next.write) {
      previous.overlapping = true;
      next.overlapping = true;
    } else if (previous != null && isTokenless(next) && !isTokenless(previous)) {
      dispatcher.beginPipeline();
    }
    if (next.precondition != null && next.precondition.getOutcome().isFailure()) {
      String detail = "cannot read the key: " + next.precondition.getOutcome().errorDetail;
      next.completeOperation(Outcome.createFailure(ErrorCode.UNAVAILABLE, detail));
    } else {
      dispatcher.startOperation(next);
    }
    return true;
  }

  private boolean canOverlap(Operation previous, Operation next) {
    if (!next.write) {
      return !previous.write
          && (previous.request.needsValues() || !next.request.needsValues())
          && !(isTokenless(next) && awaitsReadWithToken());
    }
    return dispatcher.isCoordinating(previous);
  }

  /** Only its outcome is awaited: it finishes behind earlier reads, whose holds would add up. */
  private boolean awaitsReadWithToken() {
    return running.reversed().stream()
        .takeWhile(read -> !isTokenless(read))
        .anyMatch(read -> read.outcome == null);
  }

  private static boolean isTokenless(Operation operation) {
    return operation.request.settings.options.includesSettledRows();
  }

  /** Removes the next operation to execute; the writes that it replaces move to running. */
  private Operation removeWaitingRun() {
    Operation last = waiting.remove();
    if (!isReplaceable(last) || !isReplaceable(waiting.peek())) {
      return last;
    }
    ArrayDeque<Operation> replaced = new ArrayDeque<>();
    while (isReplaceable(waiting.peek())) {
      replaced.add(last);
      last = waiting.remove();
    }
    for (Operation operation : replaced) {
      operation.replacement = last;
    }
    running.addAll(replaced);
    return last;
  }

  private static boolean isReplaceable(@Nullable Operation operation) {
    return operation != null && operation.request.isPlainSet();
  }
}
