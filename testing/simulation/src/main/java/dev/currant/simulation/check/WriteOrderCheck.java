package dev.currant.simulation.check;

import dev.currant.protocol.Versions;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Checks the order of each shard's writes, across keys and sessions, and under any clocks.
 *
 * <ul>
 *   <li>A write has a higher stamp than each one that its shard had answered before it was sent.
 *       That includes writes that got {@code UNKNOWN} or lost their coordinator, if a read reveals
 *       them.
 *   <li>A conditional write replaces no acknowledged write above its maximum version.
 * </ul>
 */
public final class WriteOrderCheck {
  /** A write that may appear. Its coordinator replied, or ended, at {@code replyNanos}. */
  public record Write(
      int writeId,
      int shardIndex,
      int keyIndex,
      long sentNanos,
      long replyNanos,
      long maxReplacedVersion,
      boolean isAcknowledged) {}

  private final List<Write> writes = new ArrayList<>();
  private final Int2LongOpenHashMap versionsByWriteId = new Int2LongOpenHashMap();

  /** Call it in order of {@link Write#replyNanos}. */
  public void addWrite(Write write) {
    writes.add(write);
  }

  /** Records the version that an acknowledgement or a read has shown. */
  public void recordVersion(int writeId, long version) {
    versionsByWriteId.put(writeId, version);
  }

  /** Call it after the last read. */
  public void checkAllWrites() {
    writes.removeIf(write -> !versionsByWriteId.containsKey(write.writeId));
    checkStamps();
    checkConditions();
  }

  private void checkStamps() {
    // By shard and reply time: each write that raised the shard's highest stamp.
    Map<Integer, TreeMap<Long, Write>> highestWrites = new HashMap<>();
    for (Write write : writes) {
      TreeMap<Long, Write> highest =
          highestWrites.computeIfAbsent(write.shardIndex, _ -> new TreeMap<>());
      Map.Entry<Long, Write> earlier = highest.lowerEntry(write.sentNanos);
      if (earlier != null && getStamp(earlier.getValue()) >= getStamp(write)) {
        throw new Violation(
            "WRITE_ORDER",
            "stamp %d of %s is not above stamp %d of %s"
                .formatted(
                    getStamp(write), write, getStamp(earlier.getValue()), earlier.getValue()));
      }
      if (highest.isEmpty() || getStamp(write) > getStamp(highest.lastEntry().getValue())) {
        highest.put(write.replyNanos, write);
      }
    }
  }

  private void checkConditions() {
    Map<Integer, TreeSet<Long>> acknowledgedVersionsByKey = new HashMap<>();
    for (Write write : writes) {
      TreeSet<Long> versions =
          acknowledgedVersionsByKey.computeIfAbsent(write.keyIndex, _ -> new TreeSet<>());
      if (write.isAcknowledged) {
        versions.add(versionsByWriteId.get(write.writeId));
      }
    }
    for (Write write : writes) {
      Long replacedVersion =
          acknowledgedVersionsByKey
              .getOrDefault(write.keyIndex, new TreeSet<>())
              .lower(versionsByWriteId.get(write.writeId));
      if (replacedVersion != null && replacedVersion > write.maxReplacedVersion) {
        throw new Violation(
            "CONDITIONAL_WRITES",
            "%s replaced the acknowledged version %d".formatted(write, replacedVersion));
      }
    }
  }

  private long getStamp(Write write) {
    return Versions.getStamp(versionsByWriteId.get(write.writeId));
  }
}
