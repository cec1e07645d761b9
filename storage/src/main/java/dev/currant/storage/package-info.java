/** The log, the row cache, RocksDB and bulk catch-up. */
package dev.currant.storage;
