package dev.currant.history;

/** Identifies one write: versions are unique per key. */
record KeyVersion(int keyIndex, long version) {}
