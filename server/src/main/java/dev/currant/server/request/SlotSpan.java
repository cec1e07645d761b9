package dev.currant.server.request;

import dev.currant.core.move.SlotAccess;

/**
 * Consecutive slots, up to but excluding {@code endSlot}, that a replica could read in one epoch.
 */
record SlotSpan(SlotAccess access, int firstSlot, int endSlot, int epoch) {
  /** Returns the longest span from {@code firstSlot}, which may be empty. */
  static SlotSpan findReadableSpan(SlotAccess access, int firstSlot) {
    int epoch = access.getEpoch(firstSlot);
    return new SlotSpan(access, firstSlot, access.findReadableEnd(firstSlot), epoch);
  }

  /** Returns whether the span has slots, none of whose rows can have been dropped yet. */
  boolean isReadable() {
    return endSlot > firstSlot
        && access.findReadableEnd(firstSlot) >= endSlot
        && access.getEpoch(firstSlot) == epoch;
  }
}
