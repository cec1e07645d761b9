/**
 * The near cache and the per-key session checks. They do no I/O and are handed the time, so the
 * simulation runs them too. Not part of the client's public API. See journal/near-cache.md.
 *
 * <h2>Leases</h2>
 *
 * <p>Ahead of its reads, at most every 2 ms, the client sends {@code LEASE} in the same packet. The
 * reply is:
 *
 * <ul>
 *   <li>1 or 0: Whether the changed keys continue the connection's previous reply. After 0, no
 *       earlier read is renewed.
 *   <li>nanoseconds: From the sending of the request, for how long no write can be acknowledged
 *       that is newer than a row which the connection reads next, or read earlier and was not told
 *       of since. About 12 ms; 0 if the node cannot promise that.
 *   <li>clock: Those rows cover every session token up to this clock.
 *   <li>changed keys: 8-byte hashes of the keys that were installed since the previous reply.
 *   <li>excluded keys: The hashes of keys to which this lease does not apply, because a pending
 *       write may be acknowledged sooner.
 * </ul>
 *
 * <p>A listed key keeps its last lease and gets no new one. The second hit in the last two thirds
 * of a lease reads its key again in the background, which also renews the shard. So a key that is
 * written thousands of times a second stays cached, and every background packet follows two reads
 * that needed none. Concurrent misses of one key wait up to 2 ms for the first one's row.
 *
 * <p>A lease covers every call that began before its end, even if it arrives later. So a read whose
 * row lacks only a lease waits for an unanswered {@code LEASE} instead of being sent, unless the
 * row changed so recently that it may have changed again.
 *
 * <p>A node keeps one ring of 65,536 hashes (fewer with {@code stream_buffer_mb} below 64), and a
 * position per connection. A catch-up or a restart ends all renewals. Architecture has the rules
 * that keep a lease.
 *
 * <h2>Sessions</h2>
 *
 * <p>A token covers a whole shard, so a fresh one would void every hit. The client therefore
 * remembers, by key, the highest version that it returned in the last 250 to 500 ms, and reads
 * carry the token from before that. An answer below the key's version is requested again with the
 * current token, and a higher version replaces the cached row. Writes and exports carry the current
 * token of the whole client.
 *
 * <p>An imported token, a scan and a bulk write are checked in full: that session misses until the
 * leases have passed them, within about a round trip.
 */
package dev.currant.client.internal.cache;
