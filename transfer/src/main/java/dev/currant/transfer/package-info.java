/**
 * Moves rows between files and a running cluster, through the client. See docs/import-export.md.
 *
 * <p>An import that resumes treats rows in three ways:
 *
 * <ul>
 *   <li>Confirmed before the checkpoint: Skips them, so later writes and deletes of their keys
 *       stay.
 *   <li>Possibly sent: those in flight and the next 100,000: Reads each key, and writes the row
 *       only if the key has not been written since the checkpoint. It reports how many it left out.
 *   <li>The rest: Writes them.
 * </ul>
 *
 * <p>A row whose outcome is {@code UNKNOWN}, as when a node dies, is settled by the same read. A
 * later row of such a key waits up to 20 s, until no node would accept the earlier attempt.
 */
package dev.currant.transfer;
