package dev.currant.server.request;

import dev.currant.core.move.SlotAccess;

/**
 * Consecutive slots, up to but excluding {@code endSlot}, that a replica could read in one epoch.
 */
record SlotSpan(SlotAccess access, int firstSlot, int endSlot, int epoch) {
  /**
   * Returns the longest span from {@code firstSlot} up to {@code maxEndSlot}, which may be empty.
   */
  static SlotSpan findReadableSpan(SlotAccess access, int firstSlot, int maxEndSlot) {
    int epoch = access.getEpoch(firstSlot);
    int endSlot = firstSlot;
    while (endSlot < maxEndSlot && access.canRead(endSlot) && access.getEpoch(endSlot) == epoch) {
      endSlot++;
    }
    return new SlotSpan(access, firstSlot, endSlot, epoch);
  }

  /** Returns whether the span has slots, none of whose rows can have been dropped yet. */
  boolean isReadable() {
    return endSlot > firstSlot && equals(findReadableSpan(access, firstSlot, endSlot));
  }
}
