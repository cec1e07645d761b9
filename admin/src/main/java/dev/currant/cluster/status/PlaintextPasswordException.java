package dev.currant.cluster.status;

import java.io.IOException;

/** A tool has refused to send its password without TLS. No retry changes that. */
public final class PlaintextPasswordException extends IOException {
  private static final long serialVersionUID = 1;

  PlaintextPasswordException(IOException cause) {
    super(cause.getMessage(), cause);
  }
}
