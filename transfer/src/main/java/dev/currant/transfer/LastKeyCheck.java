package dev.currant.transfer;

import dev.currant.transfer.format.Cells;
import dev.currant.transfer.format.Row;
import dev.currant.transfer.format.RowReader;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Withholds the last row of a pipe that ends inside a line. If the producer died there, that row's
 * key is a prefix of the listed one, and may be another key. Not thread-safe.
 */
public final class LastKeyCheck implements RowReader {
  private final RowReader source;
  private final BooleanSupplier endsInsideLine;
  private @Nullable Row nextRow;
  private @Nullable IllegalArgumentException inputError;

  /** {@code endsInsideLine} is called once {@code source} has ended. */
  public LastKeyCheck(RowReader source, BooleanSupplier endsInsideLine) {
    this.source = source;
    this.endsInsideLine = endsInsideLine;
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    if (inputError != null) {
      throw inputError;
    }
    Row row = nextRow == null ? source.readRow() : nextRow;
    if (row == null) {
      return null;
    }
    try {
      nextRow = source.readRow();
    } catch (IllegalArgumentException exception) {
      // The rows before a syntax error are valid.
      inputError = exception;
      return row;
    }
    if (nextRow == null && endsInsideLine.getAsBoolean()) {
      throw new IllegalArgumentException(
          "the pipe ends without a line ending, so its last key %s may be truncated and was not deleted. End the input with a line ending"
              .formatted(Cells.quoteBytes(row.key())));
    }
    return row;
  }
}
