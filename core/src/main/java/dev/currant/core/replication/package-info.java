/**
 * Writes, votes, group commit and recovery.
 *
 * <h2>Bulk writes</h2>
 *
 * <p>Writes with the option {@code BULK} wait in a queue of their own. Their rate rises until the
 * peers' echoes come 4 ms later than usual, or 20 ms if no replica has reads ({@code BulkPacer}).
 * They pause while they would lengthen a flush of the log by over 25 ms.
 *
 * <p>A tagged {@code CMSET} with {@code BULK} is replicated in batches of up to 256 rows or 128
 * KiB. A batch takes a write's steps as one entry, and its rows get consecutive versions.
 *
 * <ol>
 *   <li>Before the stamp, the coordinator sends the rows to its peers over TCP ({@code
 *       RowBatchQueue}). Each keeps them in memory and says so in its streams ({@code
 *       StagedBatches}).
 *   <li>A stream then only names the batch, so no watermark waits behind the rows. To a peer that
 *       has not announced them, the stream carries them.
 *   <li>A replica that has discarded the rows which a stream names requests a new stream, and
 *       catches up.
 * </ol>
 *
 * <h2>Recovery</h2>
 *
 * <p>At W &gt;= 3, a peer's votes count only once it has answered a packet sent after the last
 * change in any peer's list. At W &gt;= 3, a peer whose disk is unproven counts only if it was
 * still recovering after the catch-up from all such peers.
 */
package dev.currant.core.replication;
