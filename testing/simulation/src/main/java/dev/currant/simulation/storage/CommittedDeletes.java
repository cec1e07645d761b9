package dev.currant.simulation.storage;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.LogBatch;
import dev.currant.core.spi.Payload;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Every delete that any disk of a run has logged as committed. No purge or wipe removes one. */
public final class CommittedDeletes {
  private final Map<Integer, NavigableSet<Long>> versionsByKeyIndex = new HashMap<>();

  public void recordBatch(LogBatch batch) {
    for (Payload payload : batch.committedEntries()) {
      for (Entry entry : payload.getEntries()) {
        if (entry.getValue() == null) {
          versionsByKeyIndex
              .computeIfAbsent(KeySpace.decodeKeyIndex(entry.getKey()), _ -> new TreeSet<>())
              .add(entry.getVersion());
        }
      }
    }
  }

  /** Returns the highest version up to {@code bound} that deleted the key, or 0. */
  public long findHighestVersion(int keyIndex, long bound) {
    Long version =
        versionsByKeyIndex.getOrDefault(keyIndex, Collections.emptyNavigableSet()).floor(bound);
    return version == null ? 0 : version;
  }
}
