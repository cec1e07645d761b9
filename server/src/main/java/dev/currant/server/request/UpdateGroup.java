package dev.currant.server.request;

import dev.currant.core.api.RequestOptions;
import dev.currant.core.api.WaitReason;
import dev.currant.core.update.Update;
import dev.currant.core.update.UpdateReply;
import dev.currant.protocol.Limits;
import dev.currant.protocol.SessionToken;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive writes of one {@link KeyLane} that the sequencer evaluates in order, in one batch.
 * The first is an update, and is routed on behalf of all. Owned by one I/O thread; no member is
 * added during an attempt. See journal/update-commands.md.
 */
public final class UpdateGroup {
  public static final int MAX_UPDATE_COUNT = 4096;

  /**
   * Collects the clocks of the replica that answers. It starts empty, because the members may
   * belong to different sessions, and one's invalid token must not reach another.
   */
  final SessionToken replyToken;

  private final Operation first;
  private final List<Operation> members = new ArrayList<>(1);
  private final List<Update> updates = new ArrayList<>(1);
  private int sizeBytes;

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

  List<Update> copyUpdates() {
    return List.copyOf(updates);
  }

  int getUpdateCount() {
    return updates.size();
  }

  /** Adds {@code next} if it fits, and narrows the first member's limits to those of both. */
  boolean tryAddMember(Operation next) {
    if (!next.write
        || next.precondition != null
        || !next.attributes.isEmpty()
        || next.request.hasBeforeClock() != first.request.hasBeforeClock()
        || !hasCompatibleSettings(next.request.settings)) {
      return false;
    }
    List<Update> added = convertToUpdates(next);
    if (updates.size() + added.size() > MAX_UPDATE_COUNT
        || sizeBytes + measureUpdates(added) > Limits.MAX_UPDATE_BYTES) {
      return false;
    }

    addMember(next, added);
    next.running = true;
    next.cancelWaitTimer();
    RequestOptions options = first.request.settings.options;
    options.afterClock = Math.max(options.afterClock, next.request.settings.options.afterClock);
    options.beforeClock = Math.min(options.beforeClock, next.request.settings.options.beforeClock);
    return true;
  }

  /** Starts the members' deadlines, and gives the first member the earliest one. */
  void startDeadlines(long nowNanos) {
    for (Operation member : members) {
      member.startDeadline(nowNanos);
      member.request.beginWait(member, WaitReason.REPLICATION, nowNanos);
      if (member.deadlineNanos - first.deadlineNanos < 0) {
        first.deadlineNanos = member.deadlineNanos;
      }
    }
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

  /** Gives each member its part of the group's {@code outcome}. */
  void finishMembers(Outcome outcome) {
    int replyIndex = 0;
    for (Operation member : members) {
      if (outcome.isFailure()) {
        member.outcome = outcome;
      } else {
        int replyCount = member.updates == null ? 1 : member.updates.size();
        List<UpdateReply> replies =
            outcome.updateReplies.subList(replyIndex, replyIndex + replyCount);
        replyIndex += replyCount;
        member.outcome = Outcome.createUpdate(replies);
        member.request.settings.token.mergeToken(replyToken);
      }
      member.request.beginWait(member, WaitReason.EARLIER_REPLY);
      member.request.finishOperation();
    }
  }

  /** A request id names exactly its own updates, and a bulk write has its own rules. */
  private boolean hasCompatibleSettings(RequestSettings other) {
    RequestSettings settings = first.request.settings;
    long timeoutNanos = settings.options.timeoutNanos;
    return settings.options.requestId == 0
        && other.options.requestId == 0
        && !other.options.bulk
        && !other.options.backfill
        && other.local == settings.local
        && other.senderEpoch == settings.senderEpoch
        && other.stallCount == settings.stallCount
        && Math.abs(other.options.timeoutNanos - timeoutNanos) <= timeoutNanos / 2;
  }

  private void addMember(Operation member, List<Update> added) {
    members.add(member);
    updates.addAll(added);
    sizeBytes += measureUpdates(added);
  }

  /** A plain write between updates would otherwise split their group, and cost two more waits. */
  private static List<Update> convertToUpdates(Operation write) {
    return write.updates != null
        ? write.updates
        : List.of(
            new Update.Replace(
                write.value, Update.Condition.ALWAYS, null, false, write.request.settings.expiry));
  }
}
