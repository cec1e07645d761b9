/**
 * The log, the row cache, RocksDB and bulk catch-up.
 *
 * <h2>The completeness marker</h2>
 *
 * <p>A restarted node needs fewer peers if it can prove that its disk holds every vote it ever
 * cast. The proof is a 24-byte memory-mapped file in {@code marker_directory}, with the kernel's
 * boot id and the clock of the last acknowledged batch. The disk is complete if the boot id is
 * current, the log is undamaged, and the marker names the log's last batch or the one before it.
 *
 * <ul>
 *   <li>Stop, {@code kill -9}, full disk: yes.
 *   <li>Reboot or power loss: no.
 *   <li>Data directory emptied, or replaced by an older copy: no.
 *   <li>Failed {@code fdatasync}, failed checksum: no.
 *   <li>Marker missing, marker directory writable by other users, or a system without Linux's boot
 *       id: no.
 * </ul>
 *
 * <p>The marker cannot detect a rollback that includes the marker. Never copy or restore it. Delete
 * it after restoring a virtual machine's memory snapshot, and when a node returns to a host or a
 * {@code marker_directory} that it used earlier.
 *
 * <h2>Failures</h2>
 *
 * <p>After any disk failure the node acknowledges no further batch, closes its storage and opens it
 * again.
 *
 * <ul>
 *   <li>Invalid bytes after the last valid record: A torn write, which is ignored. If that batch
 *       was acknowledged, the marker shows it and the disk is incomplete.
 *   <li>A damaged or unreadable record or segment header, a missing segment: Every readable entry
 *       is kept, and the log is moved aside. The node catches up from the last batch before the
 *       damage.
 *   <li>A failed RocksDB checksum or read ({@code EIO}), missing RocksDB files: The database and
 *       the log are moved aside, and the node fetches everything again.
 *   <li>Full disk: The start fails until there is space. No acknowledged batch is lost.
 * </ul>
 *
 * <p>Every start verifies the whole log. Table blocks are verified whenever they are read, which
 * anti-entropy does continually.
 *
 * <h2>INFO fields</h2>
 *
 * <ul>
 *   <li>{@code cache_rows}, {@code cache_compressed_rows}, {@code cache_used_bytes}, {@code
 *       cache_warming}, {@code cache_disk_reads}: The cache's content, whether it is being filled,
 *       and misses that read RocksDB.
 *   <li>{@code store_unwritten_bytes}: Rows that wait for RocksDB.
 *   <li>{@code bulk_limit_mb_per_s}: The rate at which this node currently admits batches.
 *   <li>{@code log_bytes}, {@code log_segments}, {@code log_flushes}, {@code log_flush_micros}: The
 *       log's size, its batches, and their total write and flush time.
 *   <li>{@code catch_up_phase}: {@code idle}, {@code snapshot} or {@code replay}.
 *   <li>{@code catch_up_donor}, {@code catch_up_percent}, {@code catch_up_seconds_left}: The
 *       current phase's donor index, progress and time left (-1 if unknown).
 *   <li>{@code catch_up_received_rows}, {@code catch_up_received_bytes}: Totals since the storage
 *       was opened.
 *   <li>{@code repair_passes}, {@code repair_compared_rows}, {@code repair_mismatched_ranges},
 *       {@code repair_repaired_rows}: Anti-entropy.
 * </ul>
 */
package dev.currant.storage;
