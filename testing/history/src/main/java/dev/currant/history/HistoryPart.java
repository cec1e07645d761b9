package dev.currant.history;

import java.util.function.IntPredicate;

/**
 * Describes one process's part of a distributed history: its own reads, and all processes' writes.
 *
 * @param catalogKeyCount the keys below this index were committed before the history began, so they
 *     must not be missing, and may hold a {@link ReadRecord#EARLIER_VALUE}
 * @param verifiedKeys the keys whose final reads this process sends
 * @param readCounter receives the dynamic reads, since the stale bound's windows span processes
 */
public record HistoryPart(
    int catalogKeyCount, IntPredicate verifiedKeys, ReadCounter readCounter) {}
