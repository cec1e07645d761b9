package dev.currant.storage.cache;

import java.io.IOException;

/** A sequence of keys that is too long to hold in memory. */
public interface KeySource {
  /** Receives the keys. */
  interface Visitor {
    /** Returns false to stop. */
    boolean visitKey(byte[] key) throws IOException;
  }

  void visitKeys(Visitor visitor) throws IOException;
}
