package dev.currant.core.wire;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * From the proposer, a request to complete one step of a purge; to it, the confirmation.
 *
 * @param candidate the proposed bound, which identifies the round
 * @param clock the voter clock in a {@code HOLD} request, the sender's reader clock in its
 *     confirmation, and the sender's retention in a {@code SEAL} confirmation
 */
public record PurgeStep(Phase phase, long candidate, long clock) implements PacketSection {
  /** What a voter confirms. */
  public enum Phase {
    /** It has no pending entry up to the candidate, and introduces none. */
    SEAL,
    /** Its disk holds every entry that was committed by the voter clock. */
    HOLD,
    /** Its disk records the round's clocks. */
    PREPARE
  }

  private static final List<Phase> PHASES = List.of(Phase.values());

  public boolean confirmsRequest(PurgeStep request) {
    return phase == request.phase && candidate == request.candidate;
  }

  public void writeTo(PacketWriter writer) {
    writer
        .beginSection(Section.PURGE_STEP, 1 + 2 * Long.BYTES)
        .put((byte) PHASES.indexOf(phase))
        .putLong(candidate)
        .putLong(clock);
  }

  static PurgeStep decodeFrom(ByteBuffer buffer) {
    int phaseIndex = buffer.get();
    if (phaseIndex < 0 || phaseIndex >= PHASES.size()) {
      throw new IllegalArgumentException("purge phase " + phaseIndex + " is unknown");
    }
    return new PurgeStep(PHASES.get(phaseIndex), buffer.getLong(), buffer.getLong());
  }
}
