package dev.currant.core.api;

import dev.currant.core.spi.Row;
import dev.currant.protocol.ReadPath;

/** The answer to one read. Reusable. */
public final class ReadResult {
  public Row row = new Row();
  public ReadPath path = ReadPath.WATERMARK;

  /** The confidence reached; below the requested one only on the path {@code FALLBACK}. */
  public double confidence;

  /** The reply's token needs the lower of this clock and {@link Replica#getSessionClock}. */
  public long commitClock = Long.MAX_VALUE;

  /** Whether the gate refused the first answer, so that the read waited for another replica. */
  public boolean refused;

  /** The reason of the read's longest wait. Set by {@link ReplicaReader#readAsync} only. */
  public WaitReason waitReason = WaitReason.NONE;

  /** The token of an expired row must cover its deadline, which the current clock does. */
  public void markExpired() {
    row.markExpired();
    commitClock = Long.MAX_VALUE;
  }
}
