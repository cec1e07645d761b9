package dev.currant.storage.cache;

/** Announces keys that are about to be read. It changes no result. One thread owns it. */
public interface KeyPrefetcher {
  void addKey(byte[] keyBuffer, int keyOffset, int keyLength);

  /** Prefetches the rows of the keys added since the last call. */
  void prefetchRows();
}
