package dev.currant.core.api;

/** Selects keys by their first bytes, which are followed by zeros if the key is shorter. */
public interface KeyPrefixFilter {
  /** Must return true if any selected key starts with the given bytes. */
  boolean acceptsPrefix(byte[] buffer, int startIndex, int endIndex);
}
