/** The visible rows: RocksDB, the rows that wait for it, and cache misses. */
package dev.currant.storage.rows;
