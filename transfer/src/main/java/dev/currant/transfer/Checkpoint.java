package dev.currant.transfer;

/**
 * How far an import has come. Row counts leave out bad rows.
 *
 * @param inputIdentity changes with the file's content and with the options that interpret it
 * @param confirmedRowCount the rows before this index are committed
 * @param reservedRowCount no row from this index on has been sent
 * @param versionBound an upper bound on the versions of the confirmed rows and of all older data
 */
record Checkpoint(
    String inputIdentity, long confirmedRowCount, long reservedRowCount, long versionBound) {}
