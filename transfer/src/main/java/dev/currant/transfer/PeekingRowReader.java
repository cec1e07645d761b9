package dev.currant.transfer;

import dev.currant.transfer.format.Row;
import dev.currant.transfer.format.RowReader;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads the first row in advance, because its key names the job. Not thread-safe. */
public final class PeekingRowReader implements RowReader {
  private final RowReader source;
  private final @Nullable Row firstRow;
  private boolean started;

  public PeekingRowReader(RowReader source) throws IOException {
    this.source = source;
    this.firstRow = source.readRow();
  }

  /** Returns an empty array if the input has no row. */
  public byte[] getFirstKey() {
    return firstRow == null ? new byte[0] : firstRow.key();
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    if (started) {
      return source.readRow();
    }
    started = true;
    return firstRow;
  }
}
