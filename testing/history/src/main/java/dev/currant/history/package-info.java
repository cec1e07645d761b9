/**
 * Checks Currant's promises against what clients sent and received, and nothing else.
 *
 * <p>Add completed operations to an {@link dev.currant.history.OperationBuffer}, pass it to {@link
 * dev.currant.history.HistoryChecker#addOperations}, and call {@link
 * dev.currant.history.HistoryChecker#finishCheck}. All times come from one clock.
 *
 * <p>A check fails in these cases:
 *
 * <ul>
 *   <li>{@code durability}: A final quorum read, sent for every key, fails or is older than an
 *       acknowledged write. A write sent after another's acknowledgement has no higher version. Two
 *       writes of a key share a version. An {@code UNAVAILABLE} or {@code BUSY} write appears.
 *   <li>{@code written_values}: A value was not written to that key before the reply, or has
 *       another version than its write. A nil has a version that no acknowledged or {@code UNKNOWN}
 *       delete explains.
 *   <li>{@code stale_bound}: Any 100,000 consecutive dynamic reads hold more stale reads than the
 *       sum of their 1-p. Windows slide by one read, in send order: overall, per region, per p and
 *       per both, each on all answers and on single-replica answers alone. A shorter series gets
 *       the budget of a whole window.
 *   <li>{@code sessions}: A read is older than a version that its session had received before
 *       sending it.
 *   <li>{@code confidence}: A stated confidence is below p, a read at p = 1 is estimated, or a
 *       quorum read takes another path.
 *   <li>{@code certain_reads}: A read with path {@code watermark} or {@code quorum}, or with
 *       confidence 1, is stale.
 * </ul>
 *
 * <p>A plain read has the version of the write whose value it returned. All plain reads form one
 * session. The value of an {@code UNKNOWN} write has no version until another read reveals it.
 */
package dev.currant.history;
