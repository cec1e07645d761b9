package dev.currant.transfer;

/**
 * A position between two batches of {@link LastRowFilter}.
 *
 * @param inputRowCount the valid rows of the input before it
 * @param rowCount those of them that the filter kept
 * @param digest the SHA-256 of the keys and values of those {@code inputRowCount} rows
 */
record BatchBoundary(long inputRowCount, long rowCount, String digest) {}
