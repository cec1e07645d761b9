package dev.currant.core.spi;

import java.util.List;

/** What replicas vote on as one unit: a single entry, or a batch of them. Immutable. */
public sealed interface Payload permits Entry, EntryBatch {
  /** Identifies the payload, and is at most the version of each of its entries. */
  long getVersion();

  /** Returns at least one entry, in order of version. */
  List<Entry> getEntries();

  /** Returns the approximate heap size, for bounding queues. */
  int getSizeBytes();
}
