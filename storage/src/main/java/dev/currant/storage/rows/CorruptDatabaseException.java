package dev.currant.storage.rows;

import java.io.IOException;

/** The files of the {@link RowDatabase} are damaged, so it has to be replaced. */
public final class CorruptDatabaseException extends IOException {
  private static final long serialVersionUID = 1;

  CorruptDatabaseException(String message) {
    super(message);
  }

  CorruptDatabaseException(String message, Throwable cause) {
    super(message, cause);
  }
}
