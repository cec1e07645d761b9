package dev.currant.simulation.importer;

import dev.currant.protocol.Versions;
import dev.currant.simulation.check.Violation;
import dev.currant.simulation.importer.InputFile.ExpectedRow;
import dev.currant.transfer.WriteMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks a finished job against the rows that the replicas have committed. */
final class ImportCheck {
  /** Stands for the value of a tombstone. */
  static final String DELETED = "(deleted)";

  private final WriteMode mode;

  /** By key index, what the job must write, in the order of the input. */
  private final Map<Integer, List<String>> jobValues = new TreeMap<>();

  /** By key index and stamp. */
  private final Map<Integer, NavigableMap<Long, String>> commits = new TreeMap<>();

  /** By key index, the last version from before the job. */
  private final Map<Integer, Long> initialVersions = new HashMap<>();

  private boolean hasRestarted;
  private boolean skipsPurgedKeys;

  ImportCheck(WriteMode mode, List<ExpectedRow> rows) {
    this.mode = mode;
    for (ExpectedRow row : rows) {
      jobValues
          .computeIfAbsent(row.keyIndex(), _ -> new ArrayList<>())
          .add(mode == WriteMode.DELETE ? DELETED : row.value());
    }
  }

  void recordCommit(int keyIndex, long version, String value) {
    getCommits(keyIndex).put(Versions.getStamp(version), value);
  }

  void recordInitialVersion(int keyIndex, long version) {
    initialVersions.put(keyIndex, version);
  }

  /** Records that every copy of a key is lost, so that the job may start again. */
  void recordErasure(int keyIndex) {
    commits.remove(keyIndex);
    initialVersions.remove(keyIndex);
    hasRestarted = true;
  }

  void allowSkippedKeys() {
    skipsPurgedKeys = true;
  }

  /** Throws a {@link Violation} for the first broken promise. */
  void checkJob() {
    jobValues.forEach(
        (keyIndex, values) -> {
          List<String> committedValues =
              List.copyOf(
                  getCommits(keyIndex)
                      .tailMap(initialVersions.getOrDefault(keyIndex, 0L), /* inclusive= */ false)
                      .values());
          if (!hasRestarted && replacesLaterWrite(values, committedValues)) {
            throw createViolation("IMPORT_ORDER", keyIndex, values);
          }
          if (!isLastRowSettled(keyIndex, values, committedValues)) {
            throw createViolation("IMPORT_ROWS", keyIndex, values);
          }
        });
  }

  /** A row may be committed twice, but not after a later row, nor around another client's write. */
  private boolean replacesLaterWrite(List<String> values, List<String> committedValues) {
    int lastRowIndex = -1;
    int minRowIndex = 0;
    for (String value : committedValues) {
      int rowIndex = values.indexOf(value);
      if (rowIndex >= minRowIndex) {
        lastRowIndex = rowIndex;
        minRowIndex = rowIndex;
      } else if (rowIndex >= 0) {
        return true;
      } else if (mode != WriteMode.BACKFILL) {
        minRowIndex = lastRowIndex + 1;
      }
    }
    return false;
  }

  /** The key must hold its last row, or another client's write that may supersede that. */
  private boolean isLastRowSettled(
      int keyIndex, List<String> values, List<String> committedValues) {
    boolean hadValue = initialVersions.containsKey(keyIndex);
    if (mode == WriteMode.BACKFILL && (hadValue || !values.containsAll(committedValues))) {
      return true;
    }
    if (committedValues.isEmpty()) {
      return !hadValue && (skipsPurgedKeys || mode == WriteMode.DELETE);
    }
    String lastValue = committedValues.getLast();
    return lastValue.equals(values.getLast()) || !values.contains(lastValue);
  }

  private NavigableMap<Long, String> getCommits(int keyIndex) {
    return commits.computeIfAbsent(keyIndex, _ -> new TreeMap<>());
  }

  private Violation createViolation(String checkName, int keyIndex, List<String> values) {
    return new Violation(
        checkName,
        "key%d has the rows %s, the initial version %d and the commits %s"
            .formatted(
                keyIndex,
                values,
                initialVersions.getOrDefault(keyIndex, 0L),
                getCommits(keyIndex)));
  }
}
