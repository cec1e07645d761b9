/**
 * The write-ahead log and its recovery.
 *
 * <p>Numbers are big-endian. An entry is the key length (2 bytes), the value length or -1 for a
 * delete (4), the version (8), the key and the value.
 *
 * <ul>
 *   <li>Segment header: sequence number 8, random salt 8, clock of the previous batch 8, CRC-32C 8.
 *   <li>Record, one per batch: salt 8, CRC-32C of the rest 4, size 4, clock 8, {@code
 *       visibleThrough} 8, {@code oldestPendingClock} 8, flags 4, size of the pending entries 4,
 *       pending entries, committed entries, padding to 8.
 * </ul>
 *
 * <p>Segments are written with zeros in advance, or recycled. They grow from 256 KiB to 32 MiB with
 * the write rate. A checkpoint flushes RocksDB after every 128 MiB of log and at a clean stop; a
 * start replays only what follows it.
 *
 * <p>The oldest segment is deleted when the log exceeds {@code log_retention_mb} or 256 segments.
 * It stays if it follows the checkpoint, or holds an entry that is still pending. While a peer
 * catches up or the node's own {@code visibleThrough} lags, the log may grow to 16 times its
 * retention, up to 16 GiB, but not beyond the free space that remains.
 */
package dev.currant.storage.log;
