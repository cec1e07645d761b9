/**
 * The off-heap row cache.
 *
 * <p>The cache holds values, tombstones and the absence of keys. Its memory becomes resident as it
 * fills.
 *
 * <ul>
 *   <li>A row costs a 32-byte header, padding to 8 bytes, and 10 to 27 bytes of index. The index
 *       takes at most a twelfth of the cache, which limits it to one row per 120 bytes.
 *   <li>A value of 16 bytes to 8 KiB is compressed if that saves a quarter. {@code TableSelector}
 *       trains at most 63 symbol tables, each of 132 KiB of heap, on the values that enter the
 *       cache.
 *   <li>Written rows enter the cache without a disk read. After a start or a snapshot, background
 *       threads fill it from RocksDB. If the database exceeds half of the cache, they also load the
 *       keys that the donor's clients read, up to 1/32 of the cache.
 *   <li>In a cache over 90% full, a new row is admitted only if it is read again soon. The new keys
 *       of a bulk batch do not enter it at all.
 *   <li>A row larger than about a tenth of a partition is read from RocksDB each time. Any row fits
 *       in a cache of 16 MiB or more.
 *   <li>Misses run on 16 threads. Past 32,768 queued misses, further ones fail at once.
 * </ul>
 */
package dev.currant.storage.cache;
