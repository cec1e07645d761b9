package dev.currant.core.spi;

import java.util.List;

/**
 * One result of {@link RowStore#loadDeadlines}.
 *
 * @param nextCursor where the next page starts, also for a later {@code throughMillis}
 * @param isLast whether the page reaches {@code throughMillis}
 * @param removedCount how many outdated entries the store has removed from its index
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
public record DeadlinePage(
    List<KeyDeadline> deadlines, byte[] nextCursor, boolean isLast, int removedCount) {}
