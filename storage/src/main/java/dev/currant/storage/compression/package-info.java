/**
 * Compression of short values with a trained table of symbols, after FSST (Boncz, Neumann and Leis,
 * 2020). The encoding exists only in memory: no file or peer message contains it.
 */
package dev.currant.storage.compression;
