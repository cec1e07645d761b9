/**
 * Moves rows between files and a running cluster, through the client. See docs/import-export.md.
 *
 * <p>Rows are sent in <em>segments</em> with distinct keys. A segment starts once all earlier rows
 * are settled, with one version bound per slot range: its shard's clock at that time. A key whose
 * stamp is above its bound therefore holds the segment's own row or another client's later write.
 *
 * <p>One rule settles every row that may have been sent, whether it got {@code UNKNOWN} or an
 * interrupted run had reserved it: wait until no node accepts the earlier attempt, read the key by
 * quorum, and write the row only if the key's stamp is at most the bound. The coordinator repeats
 * that comparison after it has stamped the row. See journal/bug-12-import-resends-committed-row.md.
 *
 * <p>A <em>job</em> is all runs of one input, and keeps its checkpoint in the cluster. A run that
 * resumes it first checks that no shard has a new generation. It skips the rows that the checkpoint
 * confirms, settles the rest of that segment up to the reserved count, and writes the rows after
 * them. See journal/import-job-records.md.
 */
package dev.currant.transfer;
