package dev.currant.core.wire;

import java.nio.ByteBuffer;

/**
 * Tells the sequencer that the sender's clients still waited for their attempts after W voters had
 * reserved {@code reservedClock}. Whatever a client writes after giving up gets a higher version.
 *
 * @param isFirst whether the attempts before this record are no longer confirmed
 * @param withdrawnAttemptId an attempt whose client has stopped waiting, or {@link #NO_ATTEMPT}
 */
public record ConfirmationRecord(boolean isFirst, long reservedClock, long withdrawnAttemptId)
    implements StreamRecord {
  public static final long NO_ATTEMPT = 0;

  static final byte TAG = 0x4a;

  @Override
  public int getEncodedBytes() {
    return 2 + 2 * Long.BYTES;
  }

  @Override
  public void encodeTo(ByteBuffer buffer) {
    buffer.put(TAG).put((byte) (isFirst ? 1 : 0));
    buffer.putLong(reservedClock).putLong(withdrawnAttemptId);
  }

  static ConfirmationRecord decodeFrom(ByteBuffer buffer) {
    buffer.get();
    return new ConfirmationRecord(buffer.get() != 0, buffer.getLong(), buffer.getLong());
  }
}
