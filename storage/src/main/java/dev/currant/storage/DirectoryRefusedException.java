package dev.currant.storage;

import java.io.IOException;

/** The data directory is foreign, has a newer format, or is in use. Nothing in it was changed. */
public final class DirectoryRefusedException extends IOException {
  private static final long serialVersionUID = 1;

  DirectoryRefusedException(String message) {
    super(message);
  }
}
