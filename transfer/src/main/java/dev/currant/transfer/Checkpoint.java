package dev.currant.transfer;

import java.util.NavigableMap;

/**
 * How far an import has come in its current segment. Row counts leave out bad rows.
 *
 * @param inputIdentity changes with the file's content and with the options that interpret it
 * @param segmentStartIndex the segment's first row
 * @param confirmedRowCount the rows before this index are committed
 * @param reservedRowCount no row from this index on has been sent
 * @param versionBounds by the first slot of each range, its clock before the segment's first send
 * @param hasReportedMissingRows whether a rerun with {@link PurgedKeyPolicy#FAIL} has stopped
 *     because a shard has purged or lost all of its sampled rows
 */
record Checkpoint(
    String inputIdentity,
    long segmentStartIndex,
    long confirmedRowCount,
    long reservedRowCount,
    NavigableMap<Integer, Long> versionBounds,
    boolean hasReportedMissingRows) {}
