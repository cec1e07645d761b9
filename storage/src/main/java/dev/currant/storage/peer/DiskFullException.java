package dev.currant.storage.peer;

import java.io.IOException;

/** A snapshot download stopped at the disk's reserve. */
final class DiskFullException extends IOException {
  private static final long serialVersionUID = 1;

  DiskFullException() {
    super("the snapshot does not fit into the free space of data_directory");
  }
}
