package dev.currant.simulation.storage;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.LogBatch;
import dev.currant.core.spi.Payload;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Every version that any disk of a run has logged for some keys. No purge or wipe removes one. */
public final class LoggedRows {
  private final Map<Integer, NavigableMap<Long, Entry>> rowsByKeyIndex = new HashMap<>();
  private final Set<Long> committedVersions = new HashSet<>();

  /** Returns the key's rows by version. Only rows that are logged after the first call are kept. */
  public NavigableMap<Long, Entry> trackRows(int keyIndex) {
    return rowsByKeyIndex.computeIfAbsent(keyIndex, _ -> new TreeMap<>());
  }

  public boolean isCommitted(Entry row) {
    return committedVersions.contains(row.getVersion());
  }

  public void recordBatch(LogBatch batch) {
    if (!rowsByKeyIndex.isEmpty()) {
      recordPayloads(batch.pendingEntries(), /* isCommitted= */ false);
      recordPayloads(batch.committedEntries(), /* isCommitted= */ true);
    }
  }

  private void recordPayloads(List<? extends Payload> payloads, boolean isCommitted) {
    for (Payload payload : payloads) {
      for (Entry row : payload.getEntries()) {
        NavigableMap<Long, Entry> rows = rowsByKeyIndex.get(KeySpace.decodeKeyIndex(row.getKey()));
        if (rows != null && !row.isReservation()) {
          rows.put(row.getVersion(), row);
          if (isCommitted) {
            committedVersions.add(row.getVersion());
          }
        }
      }
    }
  }
}
