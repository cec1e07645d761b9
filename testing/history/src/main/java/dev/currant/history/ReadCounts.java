package dev.currant.history;

/**
 * One process's dynamic reads of one class, by the millisecond of their send on the reference
 * clock. Index 0 of both arrays is {@code firstMillis}.
 */
@SuppressWarnings("ArrayRecordComponent") // Millions of counts; nobody compares or modifies them.
public record ReadCounts(
    ReadClass readClass, long firstMillis, int[] readCounts, int[] staleCounts) {}
