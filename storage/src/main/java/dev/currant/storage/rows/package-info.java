/**
 * The visible rows: RocksDB, the rows that wait for it, and cache misses.
 *
 * <ul>
 *   <li>Stored key: slot 2, CRC-32C of the key 4, key.
 *   <li>Stored value: version 8 and, unless deleted, one marker byte and the value.
 * </ul>
 *
 * <p>Every write is an operand of RocksDB's {@code max} merge operator, so the highest version wins
 * in any order, without a read. Tombstones are never removed. The first six bytes of a stored key
 * are its position. A scan cursor is a position, so it is valid on every replica and after a
 * restart.
 *
 * <p>Rows reach RocksDB every 100 ms. Above 20 MB/s they are collected in buffers of 32 MiB and
 * ingested as sorted files; level 0 is then compacted in steps of 2 GiB, checkpoints follow every
 * 512 MiB of log, and anti-entropy slows to a tenth. Bulk writes drop to 3 MB/s while any replica
 * has 96 MiB of unwritten rows or 300 files in level 0. At 144 MiB the replica accepts no more
 * entries.
 */
package dev.currant.storage.rows;
