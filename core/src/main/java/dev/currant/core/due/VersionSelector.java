package dev.currant.core.due;

import static dev.currant.core.api.Invariants.checkInvariant;

import dev.currant.core.api.WaitReason;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Row;
import org.jspecify.annotations.Nullable;

/**
 * Selects the version for one read without a token. Reusable; owned by one reader thread. The order
 * of calls is {@link #findVersions}, {@link #selectVersion}, {@link #copySelectedRow}, and {@link
 * #recordAnswer} once {@link #computeSettleNanos} has passed.
 */
public final class VersionSelector {
  /** A {@code minVersion} that selects the row which was read. */
  public static final long NEWEST_VERSION = Long.MAX_VALUE;

  private final RecentVersions versions;
  private int slot;
  private long rowVersion;
  private @Nullable KeyHistory history;
  private @Nullable Entry replacedRow;

  /** Null if the row that was read is selected, and unlisted. */
  private @Nullable RecentVersion selected;

  private long unlistedNanos;
  private boolean needsReplacedRow;

  public VersionSelector(RecentVersions versions) {
    this.versions = versions;
  }

  /** Starts a selection among the versions up to {@code rowVersion}, which was just read. */
  public void findVersions(
      byte[] keyBuffer, int keyOffset, int keyLength, int slot, long rowVersion) {
    this.slot = slot;
    this.rowVersion = rowVersion;
    this.history = versions.findHistory(keyBuffer, keyOffset, keyLength);
    this.replacedRow = null;
  }

  /**
   * Selects the highest version that may have taken effect by {@code startNanos} or is stamped by
   * {@code seenClock}, or else the lowest from {@code minVersion} on, if that is higher.
   */
  public void selectVersion(long startNanos, long seenClock, long minVersion) {
    needsReplacedRow = false;
    selected = history == null ? null : searchHistory(history, startNanos, seenClock, minVersion);
    if (selected == null) {
      unlistedNanos = versions.installs.findUnlistedNanos(slot, rowVersion);
    }
  }

  /** Returns whether the row before the key's history, which was not cached, may save a wait. */
  public boolean needsReplacedRow() {
    return needsReplacedRow;
  }

  /** Takes the result of {@code RowStore.loadWrittenRow} for the next {@link #selectVersion}. */
  public void addWrittenRow(Entry writtenRow) {
    Entry unwrittenRow = history == null ? null : history.unwrittenRow;
    replacedRow =
        unwrittenRow != null && unwrittenRow.getVersion() > writtenRow.getVersion()
            ? unwrittenRow
            : writtenRow;
  }

  /** Overwrites {@code row}, which is the row that was read, if an older version is selected. */
  public void copySelectedRow(Row row) {
    if (selected != null && selected.version != rowVersion) {
      checkInvariant(
          selected.version < rowVersion,
          "a read selects no version above the row that it has read",
          selected.version);
      row.copyFrom(selected.row);
    }
  }

  /**
   * Runs {@code selection}, which calls {@link #selectVersion} again. Its result replaces the
   * previous one, and overwrites {@code row}, only if it is a lower version with a value and no
   * deadline.
   */
  public void lowerSelection(Runnable selection, Row row) {
    RecentVersion previous = selected;
    if (previous == null) {
      return;
    }
    selection.run();
    if (selected != null
        && selected.version < previous.version
        && selected.row.getValue() != null
        && !selected.row.getAttributes().hasDeadline()) {
      copySelectedRow(row);
    } else {
      selected = previous;
    }
  }

  /** Returns what the read waits for if the selected version is not settled. */
  public WaitReason getWaitReason() {
    return selected != null && selected.dueTime != null && selected.dueTime.isKnown()
        ? WaitReason.DUE_TIME
        : WaitReason.HOLD;
  }

  /** Later votes and hold reports change the result, so compute it again after a wait. */
  public long computeSettleNanos() {
    return selected == null
        ? versions.installs.computeSettleNanos(unlistedNanos)
        : selected.computeSettleNanos(versions.installs);
  }

  /** Keeps this replica's later reads from selecting a lower version, even if a clock is wrong. */
  public void recordAnswer() {
    if (history != null) {
      history.requireVersion(selected == null ? rowVersion : selected.version);
    }
  }

  private @Nullable RecentVersion searchHistory(
      KeyHistory history, long startNanos, long seenClock, long minVersion) {
    // The replica thread writes checkedNanos last, so it is read first.
    long completeFromVersion =
        versions.listsAllRowsSince(slot, history.checkedNanos)
            ? history.completeFromVersion
            : KeyHistory.UNKNOWN_VERSION;
    RecentVersion due = history.findHighestDue(rowVersion, startNanos, seenClock, versions.clock);
    long dueVersion = due == null ? 0 : due.version;
    long requiredVersion = Math.max(dueVersion, Math.max(minVersion, history.getRequiredVersion()));
    if (Math.min(completeFromVersion, rowVersion) > requiredVersion
        && versions.listsAllRowsSince(slot, history.createdNanos)) {
      needsReplacedRow = replacedRow == null;
      if (replacedRow != null) {
        completeFromVersion = Math.min(completeFromVersion, replacedRow.getVersion());
      }
    }
    long lowestVersion = Math.min(rowVersion, Math.max(requiredVersion, completeFromVersion));
    if (due != null && dueVersion == lowestVersion) {
      return due;
    }
    RecentVersion lowest = history.findLowest(lowestVersion, rowVersion);
    if (replacedRow != null
        && replacedRow.getVersion() == lowestVersion
        && (lowest == null || lowest.version > lowestVersion)) {
      return versions.describeUnlistedRow(history, replacedRow);
    }
    return lowest;
  }
}
