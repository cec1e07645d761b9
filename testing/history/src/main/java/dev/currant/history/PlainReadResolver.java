package dev.currant.history;

import dev.currant.protocol.Versions;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Infers the version of an answer that carries none, such as that of {@code GET}, from the writes
 * that were sent so far.
 */
final class PlainReadResolver {
  /**
   * The versions that an answer can have. It is stale only if {@code highest} is, and later reads
   * must reach {@code lowest}.
   */
  record VersionRange(long lowest, long highest) {
    static final VersionRange ANY = new VersionRange(Versions.NEVER_WRITTEN, Long.MAX_VALUE);
    static final VersionRange BEFORE_ALL_WRITES =
        new VersionRange(Versions.NEVER_WRITTEN, Versions.NEVER_WRITTEN);
  }

  private final WrittenValuesCheck writtenValues;
  private final Map<Integer, NavigableSet<Long>> deleteVersionsByKey = new HashMap<>();
  private final Map<Integer, UnknownDeletes> unknownDeletesByKey = new HashMap<>();

  PlainReadResolver(WrittenValuesCheck writtenValues) {
    this.writtenValues = writtenValues;
  }

  void addSentWrite(WriteRecord write) {
    if (write.isDelete() && write.outcome() == WriteRecord.Outcome.ACKNOWLEDGED) {
      deleteVersionsByKey
          .computeIfAbsent(write.keyIndex(), _ -> new TreeSet<>())
          .add(write.version());
    } else if (write.isDelete() && write.outcome() == WriteRecord.Outcome.UNKNOWN) {
      unknownDeletesByKey.computeIfAbsent(write.keyIndex(), _ -> new UnknownDeletes()).addDelete();
    } else if (write.outcome() == WriteRecord.Outcome.ACKNOWLEDGED) {
      UnknownDeletes deletes = unknownDeletesByKey.get(write.keyIndex());
      if (deletes != null) {
        deletes.addAcknowledgedWrite(write.version());
      }
    }
  }

  /** Resolves an answer that is not nil. */
  VersionRange resolveValue(ReadRecord read) {
    if (read.writeId() == ReadRecord.EARLIER_VALUE) {
      return new VersionRange(Versions.NEVER_WRITTEN, DurabilityCheck.EARLIER_VERSION);
    }
    long version = writtenValues.findVersion(read);
    return version == Versions.NEVER_WRITTEN
        ? VersionRange.ANY
        : new VersionRange(version, version);
  }

  /** Resolves a nil answer to the oldest state without a value from {@code minVersion} on. */
  VersionRange resolveNil(int keyIndex, long minVersion) {
    if (minVersion == Versions.NEVER_WRITTEN) {
      return VersionRange.ANY;
    }
    VersionRange range = findAcknowledgedDeletes(keyIndex, minVersion);
    UnknownDeletes unknownDeletes = unknownDeletesByKey.get(keyIndex);
    return unknownDeletes != null
            && (range.highest >= minVersion || unknownDeletes.tryExplainNil(minVersion))
        ? VersionRange.ANY
        : range;
  }

  private VersionRange findAcknowledgedDeletes(int keyIndex, long minVersion) {
    NavigableSet<Long> versions = deleteVersionsByKey.get(keyIndex);
    if (versions == null) {
      return VersionRange.BEFORE_ALL_WRITES;
    }
    Long lowest = versions.ceiling(minVersion);
    return new VersionRange(lowest == null ? Versions.NEVER_WRITTEN : lowest, versions.last());
  }
}
