package dev.currant.core.api;

import dev.currant.core.spi.Row;
import dev.currant.protocol.ReadPath;

/** The answer to one read. Reusable. */
public final class ReadResult {
  public Row row = new Row();
  public ReadPath path = ReadPath.WATERMARK;

  /** The confidence reached; never below the requested one. */
  public double confidence;

  /** Whether the gate refused the first answer, so that the read waited for another replica. */
  public boolean refused;

  /** The reason of the read's longest wait. Set by {@link ReplicaReader#readAsync} only. */
  public WaitReason waitReason = WaitReason.NONE;
}
