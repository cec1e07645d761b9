package dev.currant.cluster.reshard;

import dev.currant.cluster.status.NodeStatus;
import dev.currant.core.move.SlotMove;
import java.time.Duration;
import java.util.List;

/** Estimates the remaining time of a reshard from its mean rate. Used by one thread. */
final class MoveProgress {
  private int totalSlotCount;
  private int firstCopiedCount;
  private long startNanos;

  /** Returns how many slots the slowest destination node that reports on {@code move} has. */
  static int countCopiedSlots(SlotMove move, List<NodeStatus> destinationStatuses) {
    return destinationStatuses.stream()
        .map(NodeStatus::info)
        .filter(info -> Integer.toString(move.epoch()).equals(info.get("move_epoch")))
        .mapToInt(info -> Integer.parseInt(info.getOrDefault("move_copied_slots", "0")))
        .min()
        .orElse(0);
  }

  /** {@code copiedSlotCount} of the {@code unmovedSlotCount} slots only await their handoff. */
  String formatProgress(int unmovedSlotCount, int copiedSlotCount, long nowNanos) {
    if (unmovedSlotCount > totalSlotCount) {
      totalSlotCount = unmovedSlotCount;
      firstCopiedCount = copiedSlotCount;
      startNanos = nowNanos;
    }
    int remainingCount = unmovedSlotCount - copiedSlotCount;
    int doneCount = totalSlotCount - remainingCount;
    String text =
        "copied %d of %d slots (%d%%)"
            .formatted(doneCount, totalSlotCount, 100 * doneCount / totalSlotCount);
    if (remainingCount == 0) {
      return text + ", handing off";
    }
    if (doneCount <= firstCopiedCount) {
      return text;
    }
    Duration remaining =
        Duration.ofNanos((nowNanos - startNanos) / (doneCount - firstCopiedCount))
            .multipliedBy(remainingCount)
            .plusMillis(999);
    return "%s, %d:%02d:%02d left"
        .formatted(text, remaining.toHours(), remaining.toMinutesPart(), remaining.toSecondsPart());
  }
}
