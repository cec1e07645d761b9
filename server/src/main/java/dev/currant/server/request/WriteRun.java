package dev.currant.server.request;

import dev.currant.core.api.WaitReason;
import dev.currant.core.update.Expiry;
import dev.currant.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Waiting plain writes of one {@link KeyLane} and the reads between them, none of which reports a
 * version. Only the last write is executed. The others take effect in order directly before it, so
 * each read returns what the preceding write would have stored. Owned by one I/O thread. See
 * journal/bug-1549-read-ends-update-group.md.
 */
final class WriteRun {
  /** The reads of a run share the failure of its write, so a short queue forms none. */
  private static final int MIN_WRITE_COUNT = 4;

  /** In command order. The first and the last are writes. */
  private final List<Operation> members;

  private WriteRun(List<Operation> members) {
    this.members = members;
  }

  /**
   * Removes the run at the head of {@code waiting}, a queue in command order, and returns its last
   * write. Returns null and removes nothing if there is no run, or if it has no read.
   */
  static @Nullable Operation tryRemoveRun(Queue<Operation> waiting) {
    if (waiting.size() <= MIN_WRITE_COUNT || !acceptsWrite(waiting.element())) {
      return null;
    }

    List<Operation> members = removeCandidates(waiting);
    while (!members.getLast().write) {
      waiting.add(members.removeLast());
    }
    long writeCount = members.stream().filter(member -> member.write).count();
    if (writeCount < MIN_WRITE_COUNT || writeCount == members.size()) {
      waiting.addAll(members);
      return null;
    }

    Operation last = members.getLast();
    last.run = new WriteRun(members);
    return last;
  }

  private static List<Operation> removeCandidates(Queue<Operation> waiting) {
    Operation previousWrite = waiting.remove();
    List<Operation> candidates = new ArrayList<>(List.of(previousWrite));
    while (!waiting.isEmpty()) {
      Operation next = waiting.element();
      if (acceptsWrite(next)) {
        previousWrite = next;
      } else if (!acceptsRead(next, previousWrite)) {
        break;
      }
      candidates.add(waiting.remove());
    }
    return candidates;
  }

  private static boolean acceptsWrite(Operation operation) {
    return operation.write
        && operation.outcome == null
        && operation.run == null
        && operation.request.hidesVersions()
        && !operation.hasFailedPrecondition();
  }

  /** Only the shard's time tells whether an absolute deadline has passed. */
  private static boolean acceptsRead(Operation operation, Operation previousWrite) {
    return !operation.write
        && operation.request.hidesVersions()
        && previousWrite.request.settings.expiry.kind() != Expiry.Kind.ABSOLUTE;
  }

  /** Call it at each attempt of the last write. */
  void startDeadlines(long nowNanos) {
    for (Operation member : members) {
      member.startDeadline(nowNanos);
      member.joinedRun = true;
      member.request.beginWait(member, WaitReason.REPLICATION, nowNanos);
    }
  }

  /**
   * Finishes the members with the last write's {@code outcome}. Returns the reads that must start
   * again, because that write did nothing.
   */
  List<Operation> finishMembers(Outcome outcome) {
    List<Operation> unfinished = new ArrayList<>(0);
    Operation previousWrite = members.getFirst();
    for (Operation member : members) {
      if (member.write) {
        previousWrite = member;
        member.request.beginWait(member, WaitReason.EARLIER_REPLY);
        member.finishWrites(outcome);
      } else if (outcome.errorCode == null) {
        answerRead(member, previousWrite);
      } else if (outcome.errorCode.mayHaveReachedRow()) {
        // A later read could see the write that follows this one.
        finishRead(
            member,
            Outcome.createFailure(
                ErrorCode.UNAVAILABLE,
                "the read lies between writes of its key whose outcome is unknown"));
      } else {
        member.hasDeadline = false;
        member.joinedRun = false;
        member.request.beginWait(member, WaitReason.EARLIER_COMMAND);
        unfinished.add(member);
      }
    }
    return unfinished;
  }

  /** A large value waits for the connection's value window, as that of any other read does. */
  private static void answerRead(Operation read, Operation write) {
    boolean omitsValue =
        write.value != null && write.value.length > read.request.settings.options.maxValueBytes;
    if (omitsValue && read.request.needsValues()) {
      Outcome outcome = Outcome.createReadOfWrite(write, /* withValue= */ true);
      read.valueFetcher =
          () -> {
            read.valueFetcher = null;
            read.completeOperation(outcome);
          };
    }
    finishRead(read, Outcome.createReadOfWrite(write, !omitsValue));
  }

  private static void finishRead(Operation read, Outcome outcome) {
    read.lane = null;
    read.completeOperation(outcome);
  }
}
