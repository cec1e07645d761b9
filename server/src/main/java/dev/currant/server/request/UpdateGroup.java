package dev.currant.server.request;

import dev.currant.core.api.RequestOptions;
import dev.currant.core.api.WaitReason;
import dev.currant.core.update.Update;
import dev.currant.core.update.UpdateReply;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Limits;
import dev.currant.protocol.SessionToken;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive writes of one {@link KeyLane}, and the reads between them, that the sequencer
 * evaluates in order, in one batch. The first is an update, and is routed on behalf of all. Owned
 * by one I/O thread; no member is added during an attempt. See journal/update-commands.md.
 */
public final class UpdateGroup {
  public static final int MAX_UPDATE_COUNT = 4096;

  static final Outcome AMBIGUOUS_READ =
      Outcome.createFailure(
          ErrorCode.UNAVAILABLE,
          "the read lies between updates of its key whose outcome is unknown");

  /**
   * Collects the clocks of the replica that answers. It starts empty, because the members may
   * belong to different sessions, and one's invalid token must not reach another.
   */
  final SessionToken replyToken;

  private final Operation first;
  private final List<Operation> members = new ArrayList<>(1);
  private final List<Update> updates = new ArrayList<>(1);
  private int sizeBytes;

  /** The result's version exceeds it. Set only if a read has {@code FALLBACK}. */
  private long startClock;

  UpdateGroup(Operation first) {
    this.first = first;
    this.replyToken = first.request.settings.token.copyToken();
    replyToken.clearClocks();
    addMember(first, convertToUpdates(first));
  }

  public static int measureUpdates(List<Update> updates) {
    int sizeBytes = 0;
    for (Update update : updates) {
      sizeBytes += update.getSizeBytes();
    }
    return sizeBytes;
  }

  /**
   * Returns the latency that a write would have had instead of {@code member}. Waiting for the
   * key's previous group is no sign of overload, and an update takes one more round trip than a
   * write.
   */
  static long measureMemberLatencyNanos(Operation member, long nowNanos) {
    long startNanos = member.deadlineNanos - member.request.settings.options.timeoutNanos;
    return member.hasDeadline ? (nowNanos - startNanos) * 2 / 3 : 0;
  }

  List<Update> copyUpdates() {
    return List.copyOf(updates);
  }

  int getUpdateCount() {
    return updates.size();
  }

  /**
   * Returns the request whose reply is written last, if the group ends after {@code replyCount}.
   */
  KeyRequest findLastRequest(int replyCount) {
    int updateCount = 0;
    for (Operation member : members) {
      updateCount += countUpdates(member);
      if (updateCount >= replyCount) {
        return member.request;
      }
    }
    return members.getLast().request;
  }

  /** Returns whether an outcome may have {@code replyCount} replies. */
  boolean canEndAfter(int replyCount) {
    return replyCount == updates.size()
        || (replyCount < updates.size() && updates.get(replyCount) instanceof Update.Read);
  }

  /** Returns whether {@code operation} is a read that may join, if a write follows it. */
  boolean acceptsRead(Operation operation) {
    return operation.request instanceof ReadRequest read
        && read.canJoinUpdateGroup()
        && hasCompatibleRoute(read.settings);
  }

  /**
   * Adds {@code precedingReads} and {@code next} if all fit, and narrows the first member's limits
   * to those of {@code next}.
   */
  boolean tryAddMembers(List<Operation> precedingReads, Operation next) {
    if (!next.write
        || next.precondition != null
        || !next.attributes.isEmpty()
        || next.request.hasBeforeClock() != first.request.hasBeforeClock()
        || !hasCompatibleSettings(next.request.settings)) {
      return false;
    }
    List<Update> added = convertToUpdates(next);
    long readBytes =
        precedingReads.stream().mapToLong(read -> measureUpdates(convertToUpdates(read))).sum();
    if (updates.size() + precedingReads.size() + added.size() > MAX_UPDATE_COUNT
        || sizeBytes + readBytes + measureUpdates(added) > Limits.MAX_UPDATE_BYTES) {
      return false;
    }

    precedingReads.forEach(read -> addMember(read, convertToUpdates(read)));
    addMember(next, added);
    next.running = true;
    next.cancelWaitTimer();
    RequestOptions options = first.request.settings.options;
    options.afterClock = Math.max(options.afterClock, next.request.settings.options.afterClock);
    options.beforeClock = Math.min(options.beforeClock, next.request.settings.options.beforeClock);
    return true;
  }

  /**
   * Starts the members' deadlines, and gives the first member the earliest of a write. Call it
   * before each attempt.
   */
  void startDeadlines(long nowNanos) {
    for (Operation member : members) {
      if (member.request instanceof ReadRequest read && read.settings.options.hasFallback()) {
        startClock = Math.max(startClock, read.findReachedClock(member.slot));
        RequestOptions options = first.request.settings.options;
        options.afterClock = Math.max(options.afterClock, startClock);
      }
      member.startDeadline(nowNanos);
      member.request.beginWait(member, WaitReason.REPLICATION, nowNanos);
      if (member.write && member.deadlineNanos - first.deadlineNanos < 0) {
        first.deadlineNanos = member.deadlineNanos;
      }
    }
  }

  /** Lets the members' default deadlines start again at the next attempt. */
  void resetDeadlines() {
    members.forEach(member -> member.hasDeadline = false);
  }

  /** Returns whether the sender has given up any member. Thread-safe during an attempt. */
  boolean wasAbandoned() {
    for (int index = 0; index < members.size(); index++) {
      if (members.get(index).request.wasAbandoned()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Gives each member its part of the group's {@code outcome}. Returns the members that must start
   * again: those after an early end, the reads of a group that did nothing, and those with {@code
   * FALLBACK} of a group whose outcome is unknown.
   */
  List<Operation> finishMembers(Outcome outcome) {
    List<Operation> unfinished = new ArrayList<>(0);
    List<UpdateReply> replies = outcome.updateReplies;
    int replyIndex = 0;
    for (Operation member : members) {
      if (outcome.errorCode != null
          && (member.write || (outcome.errorCode.mayHaveReachedRow() && !tryLimitRead(member)))) {
        // A later read could see the updates that follow this one.
        finishMember(member, member.write ? outcome : AMBIGUOUS_READ);
      } else if (replyIndex < replies.size()) {
        int endIndex = Math.min(replies.size(), replyIndex + countUpdates(member));
        member.request.settings.token.mergeToken(replyToken);
        finishMember(
            member,
            member.request instanceof ReadRequest read
                ? read.createGroupedOutcome(member, replies.get(replyIndex))
                : Outcome.createUpdate(replies.subList(replyIndex, endIndex)));
        replyIndex = endIndex;
      } else {
        member.running = false;
        member.hasDeadline = false;
        member.request.beginWait(member, WaitReason.EARLIER_COMMAND);
        unfinished.add(member);
      }
    }
    return unfinished;
  }

  /** Lets a read with {@code FALLBACK} run again, if its row is older than the group's result. */
  private boolean tryLimitRead(Operation member) {
    if (member.request instanceof ReadRequest read && read.settings.options.hasFallback()) {
      read.limitVersion(member, startClock);
      return true;
    }
    return false;
  }

  private static void finishMember(Operation member, Outcome outcome) {
    if (member.write) {
      member.outcome = outcome;
      member.request.beginWait(member, WaitReason.EARLIER_REPLY);
      member.request.finishOperation();
    } else {
      member.lane = null;
      member.completeOperation(outcome);
    }
  }

  private static int countUpdates(Operation member) {
    return member.updates == null ? 1 : member.updates.size();
  }

  private boolean hasCompatibleSettings(RequestSettings other) {
    long timeoutNanos = first.request.settings.options.timeoutNanos;
    return hasCompatibleRoute(other)
        && Math.abs(other.options.timeoutNanos - timeoutNanos) <= timeoutNanos / 2;
  }

  /** A request id names exactly its own updates, and a bulk write has its own rules. */
  private boolean hasCompatibleRoute(RequestSettings other) {
    RequestSettings settings = first.request.settings;
    return settings.options.requestId == 0
        && other.options.requestId == 0
        && !other.options.bulk
        && !other.options.backfill
        && other.local == settings.local
        && other.senderEpoch == settings.senderEpoch
        && other.stallCount == settings.stallCount;
  }

  private void addMember(Operation member, List<Update> added) {
    members.add(member);
    updates.addAll(added);
    sizeBytes += measureUpdates(added);
  }

  /** A plain write between updates would otherwise split their group, and cost two more waits. */
  private static List<Update> convertToUpdates(Operation member) {
    if (member.request instanceof ReadRequest read) {
      return List.of(read.convertToUpdate());
    }
    return member.updates != null
        ? member.updates
        : List.of(
            new Update.Replace(
                member.value,
                Update.Condition.ALWAYS,
                null,
                false,
                member.request.settings.expiry));
  }
}
