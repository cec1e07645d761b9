package dev.currant.storage.io;

import java.io.IOException;

/** Stored or received bytes fail their checksum or format. */
public final class CorruptDataException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptDataException(String message) {
    super(message);
  }
}
