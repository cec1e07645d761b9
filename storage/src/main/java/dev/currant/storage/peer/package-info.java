/**
 * Bulk catch-up and anti-entropy between replicas, over TCP.
 *
 * <h2>Catch-up</h2>
 *
 * <ul>
 *   <li>The donor's log covers the outage: The donor replays the committed entries. This takes two
 *       round trips, including the TCP handshake.
 *   <li>It does not, or the replay would exceed both 128 MiB and an eighth of the donor's rows: The
 *       donor streams all rows by slot range, over up to 8 connections. The receiver writes sorted
 *       files, imports them every 3 s, and then replays what was written meanwhile.
 * </ul>
 *
 * <ul>
 *   <li>Imported slots are recorded durably, so a snapshot resumes after either side restarts, from
 *       any donor whose log reaches back far enough. A replay resumes after a broken connection.
 *   <li>A donor sends a heartbeat every 200 ms. After 1.2 s of silence the fetch fails and the
 *       replica tries another donor.
 *   <li>While a donor's read latency is high, it pauses for 4 ms after each 128 KiB on each
 *       connection.
 *   <li>Every frame carries the shard's fingerprint and a CRC-32C.
 * </ul>
 *
 * <h2>Anti-entropy</h2>
 *
 * <p>A serving node compares its rows with each peer, one range at a time, at {@code
 * repair_rows_per_second} in total. The digests cover keys and versions. A key written in the last
 * 5 s on either side is left out on both, so live writes cause no mismatch. The voters share one
 * pass. If a range differs twice, the node pulls the rows of which the peer has a higher version.
 * At the default pace and N=3, a pass over 10 million rows takes about 35 minutes.
 */
package dev.currant.storage.peer;
