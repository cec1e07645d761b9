package dev.currant.server.request;

import dev.currant.core.api.RequestOptions;
import dev.currant.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Orders one connection's unfinished operations on one key. It alone decides when an operation may
 * start, and whether a refused write may have another attempt. Owned by one I/O thread.
 *
 * <ul>
 *   <li>A read waits for earlier writes, and a write for earlier reads.
 *   <li>Consecutive reads run together; each takes the newest version among it and its
 *       predecessors. So a read of the value waits for one of only its length, and one without a
 *       token for one whose row may be unsettled.
 *   <li>Consecutive writes run together if they take the same route, and that keeps their order. Of
 *       a waiting run of writes that report no version, only the last is executed.
 *   <li>Several such writes that wait with reads between them form a {@link WriteRun}, which runs
 *       alone.
 *   <li>An update runs alone, but takes the writes that wait behind it, and the reads between them,
 *       into its {@link UpdateGroup}.
 *   <li>A write that a pause has delayed runs alone too, until one has reached the row.
 *   <li>A refused write waits for the outcomes of those that run. It then starts again, unless a
 *       later one may have got a version.
 * </ul>
 */
final class KeyLane {
  /** Runs the operations that a lane admits. */
  interface Runner {
    /** Makes the reads that start from now on follow every operation that has ended. */
    void beginPipeline();

    /** Runs {@code task} after the connection's commands that have already arrived. */
    void executeTask(Runnable task);

    void startRead(Operation read);

    WriteRoute selectRoute(Operation write);

    /** The attempt ends with an outcome, or with {@link KeyLane#requeueWrite}. */
    void attemptWrite(Operation write, WriteRoute route);
  }

  private static final Comparator<Operation> COMMAND_ORDER =
      Comparator.comparingLong(operation -> operation.sequence);

  private final Runner runner;
  private final Runnable emptyListener;
  private final PriorityQueue<Operation> waiting = new PriorityQueue<>(1, COMMAND_ORDER);
  private final ArrayDeque<Operation> runningReads = new ArrayDeque<>(0);
  private @Nullable Outcome newestRead;
  private int runningWriteCount;
  private @Nullable Operation runningUpdate;

  /** The route on which a further write may join the running ones, or null. */
  private @Nullable WriteRoute openRoute;

  private long lastSequence;

  /** The sequence of the last write that may have a version, or was evaluated on the row. */
  private long lastVersionedSequence;

  private boolean advancing;

  /** Whether the first update waits for the commands that arrived with it. */
  private boolean collectingGroup;

  KeyLane(Runner runner, Runnable emptyListener) {
    this.runner = runner;
    this.emptyListener = emptyListener;
  }

  void addOperation(Operation operation) {
    operation.lane = this;
    operation.sequence = ++lastSequence;
    waiting.add(operation);
    if (runningUpdate != null && operation.renewsKey()) {
      runningUpdate.delaysRenewal = true;
    }
    if (operation.group != null && operation.sequence == 1) {
      collectingGroup = true;
      runner.executeTask(this::startFirstGroup);
    }
    advanceLane();
  }

  private void startFirstGroup() {
    collectingGroup = false;
    runner.beginPipeline();
    advanceLane();
  }

  /** Lets no further write start while others run, since one of those was refused. */
  void closeRoute() {
    openRoute = null;
  }

  /** Takes back a running write whose attempt did nothing. */
  void requeueWrite(Operation write) {
    closeRoute();
    endAttempt(write);
    waiting.add(write);
    advanceLane();
  }

  /** Takes an operation that has got its outcome. A write that still waits can only have failed. */
  void observeOutcome(Operation operation) {
    if (operation.write) {
      ErrorCode errorCode = operation.getOutcome().errorCode;
      if (errorCode == null || errorCode.mayHaveReachedRow()) {
        lastVersionedSequence = Math.max(lastVersionedSequence, operation.sequence);
      }
      if (operation.running) {
        endAttempt(operation);
      }
      finishWrite(operation);
    }
    advanceLane();
  }

  private void endAttempt(Operation write) {
    write.running = false;
    write.delaysRenewal = false;
    runningUpdate = null;
    if (--runningWriteCount == 0 && !waiting.isEmpty()) {
      runner.beginPipeline();
    }
  }

  private void finishWrite(Operation write) {
    Outcome outcome = write.getOutcome();
    if (write.group != null) {
      restartOperations(write.group.finishMembers(outcome));
    } else if (write.run != null) {
      restartOperations(write.run.finishMembers(outcome));
    } else {
      write.finishWrites(outcome);
    }
  }

  private void restartOperations(List<Operation> operations) {
    if (waiting.addAll(operations)) {
      runner.beginPipeline();
    }
  }

  /** Finishes and starts all operations that can. A nested call leaves that to the outer one. */
  private void advanceLane() {
    if (advancing || collectingGroup) {
      return;
    }
    advancing = true;
    boolean progressed = true;
    while (progressed) {
      progressed = finishFirstRead() || startNextOperation();
    }
    advancing = false;
    if (runningReads.isEmpty() && runningWriteCount == 0) {
      emptyListener.run();
    }
  }

  private boolean finishFirstRead() {
    Operation first = runningReads.peek();
    if (first == null || first.outcome == null) {
      return false;
    }
    runningReads.remove();
    if (!first.outcome.isFailure()) {
      first.outcome = raiseToNewestRead(first, first.outcome);
    }
    first.request.finishOperation();
    if (runningReads.isEmpty() && !waiting.isEmpty()) {
      runner.beginPipeline();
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
    if (next == null) {
      return false;
    } else if (next.outcome != null) {
      waiting.remove();
      return true;
    }
    return next.write ? tryStartWrite(next) : tryStartRead(next);
  }

  private boolean tryStartRead(Operation read) {
    Operation previous = runningReads.peekLast();
    if (runningWriteCount > 0 || (previous != null && !canOverlap(previous, read))) {
      return false;
    }
    runningReads.add(waiting.remove());
    if (previous != null && isTokenless(read) && !isTokenless(previous)) {
      runner.beginPipeline();
    }
    runner.startRead(read);
    return true;
  }

  private boolean canOverlap(Operation previousRead, Operation read) {
    return (previousRead.request.needsValues() || !read.request.needsValues())
        && previousRead.request.settings.requestsTtl == read.request.settings.requestsTtl
        && !(isTokenless(read) && awaitsReadWithToken());
  }

  /** Only its outcome is awaited: it finishes behind earlier reads, whose holds would add up. */
  private boolean awaitsReadWithToken() {
    return runningReads.reversed().stream()
        .takeWhile(read -> !isTokenless(read))
        .anyMatch(read -> read.outcome == null);
  }

  private static boolean isTokenless(Operation operation) {
    RequestOptions options = operation.request.settings.options;
    return options.includesSettledRows() && !options.hasFallback();
  }

  private boolean tryStartWrite(Operation write) {
    if (!runningReads.isEmpty()) {
      return false;
    }
    Outcome failure = findFailure(write);
    if (failure != null) {
      waiting.remove().completeOperation(failure);
      return true;
    }
    WriteRoute route = runner.selectRoute(write);
    write.followsOwnWrite = lastVersionedSequence > 0;
    boolean runsAlone = write.group != null || write.needsDelayCheck();
    if (runningWriteCount > 0 && (runsAlone || !route.equals(openRoute))) {
      return false;
    }
    Operation executed = write.group == null ? removePlainWrite() : removeGroup(write.group);
    executed.running = true;
    runningUpdate = executed.group == null ? null : executed;
    executed.followsOwnWrite = write.followsOwnWrite;
    executed.startedEarly = runningWriteCount++ > 0;
    openRoute = route.keepsOrder() && !runsAlone && executed.run == null ? route : null;
    runner.attemptWrite(executed, route);
    return true;
  }

  /** Returns the outcome of a write that must not start, or null. */
  private @Nullable Outcome findFailure(Operation write) {
    if (write.sequence < lastVersionedSequence) {
      return Outcome.createFailure(
          ErrorCode.UNAVAILABLE,
          Objects.requireNonNullElse(
              write.refusal, "the replica refused the write, and took a later one of its key"));
    } else if (write.precondition != null && write.hasFailedPrecondition()) {
      return Outcome.createFailure(
          ErrorCode.UNAVAILABLE,
          "cannot read the key: " + write.precondition.getOutcome().errorDetail);
    }
    return null;
  }

  /**
   * Removes the next update, and moves the operations that may follow it into its {@code group}.
   * The reads after its last write stay, since they delay nothing.
   */
  private Operation removeGroup(UpdateGroup group) {
    Operation first = waiting.remove();
    List<Operation> reads = new ArrayList<>(0);
    while (!waiting.isEmpty()) {
      Operation next = waiting.element();
      if (next.outcome == null && group.acceptsRead(next)) {
        reads.add(next);
      } else if (next.outcome == null) {
        if (!group.tryAddMembers(reads, next)) {
          break;
        }
        reads.clear();
      }
      waiting.remove();
    }
    waiting.addAll(reads);
    return first;
  }

  /** Removes the next write to execute, and the operations that it replaces. */
  private Operation removePlainWrite() {
    if (waiting.element().run != null) {
      return waiting.remove();
    }
    Operation last = runningWriteCount == 0 ? WriteRun.tryRemoveRun(waiting) : null;
    return last == null ? removeWaitingRun() : last;
  }

  private Operation removeWaitingRun() {
    Operation last = waiting.remove();
    while (last.request.isPlainSet()
        && !waiting.isEmpty()
        && waiting.element().request.isPlainSet()) {
      Operation next = waiting.remove();
      Operation oldest = next;
      while (oldest.replacedWrite != null) {
        oldest = oldest.replacedWrite;
      }
      oldest.replacedWrite = last;
      last = next;
    }
    return last;
  }
}
