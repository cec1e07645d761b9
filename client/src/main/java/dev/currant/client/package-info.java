/**
 * The Java client library.
 *
 * <h2>Routing and failover</h2>
 *
 * <p>The client keeps one connection to every node, and sends each request to its own region's
 * replica of the key.
 *
 * <ul>
 *   <li>The node is silent for 2 ms, and a {@code HEALTH} probe stays unanswered for 3 ms more:
 *       Also sent to the nearest healthy replica; the first answer wins. Writes: Unsent ones wait
 *       20 ms for the node, then go to the nearest healthy replica. Sent ones wait until their
 *       deadline.
 *   <li>The connection fails: Sent to the nearest healthy replica. Writes: Unsent ones move
 *       likewise. Sent ones fail with {@code UNKNOWN} once they have expired, at about half of
 *       their deadline.
 *   <li>The node is catching up, belongs to another cluster, or replies {@code UNAVAILABLE}: Sent
 *       to the nearest healthy replica. Writes: The same.
 *   <li>The node is degraded, for example because it hears no peer: Sent to the nearest ready
 *       replica, if there is one. Writes: The same.
 *   <li>The node replies {@code BUSY}: Hedged if the budget allows; otherwise {@code BUSY}. Writes:
 *       {@code BUSY}.
 *   <li>The node has not yet read 1 MiB of requests (more at a distance): Wait in the client, and
 *       get {@code BUSY} after a quarter of their deadline. After a second of such refusals, new
 *       calls get {@code BUSY} at once while the wait exceeds a sixteenth of theirs. Writes: The
 *       same.
 *   <li>The node answers probes, but a read takes longer than 8 ms, plus a round trip for a quorum
 *       read or a scan: Hedged if the budget allows. If hedges keep winning, all reads move.
 *       Writes: Move with them.
 * </ul>
 *
 * <ul>
 *   <li>When a failover has lasted 40 ms and has 16 requests in flight, its reads are also sent on
 *       one of 8 extra connections to the same replica, so that packet loss rarely delays both
 *       attempts. At most 4 shards have such connections, which close after 5 s without use.
 *   <li>The first byte from a suspected node makes it the target again, for outstanding reads too.
 *   <li>The two silence limits grow with the node's own round trip, and are at least 3 and 4 times
 *       the mean delay of its probes. A node that is suspected more than 10 times a second gets 40
 *       ms instead of 3 ms, and one that had such a backlog in the last second gets 250 ms.
 *   <li>Reconnection uses jittered backoff from 50 to 800 ms. A connection that is silent for 10
 *       seconds is replaced.
 *   <li>In each region, a client starts 32 connections at once and then 500 a second; nodes whose
 *       last attempt failed share another 100 a second. With 333 shards it has 999 connections and
 *       two threads, and {@code connect} takes about 0.7 s. The exported token does not grow with
 *       the shard count.
 *   <li>An idle connection is probed every second; in other regions, once per 20 ms times the shard
 *       count, and at least every 10 s.
 *   <li>While a node is not serving, the client fetches the topology every 0.5 to 2.5 seconds, and
 *       so finds a replaced node.
 *   <li>Probe replies carry the topology's version, and a node also sends one unasked when slots
 *       move. So the client follows a move at once, and the former owner forwards until then. A
 *       slot's writes then wait for those that the former owner still has, and each session carries
 *       the tokens of all its shards.
 * </ul>
 *
 * <h2>With read replicas</h2>
 *
 * <p>All reads of a shard go to one of the region's copies at a time, so that they share packets.
 * Equally fast copies take turns of 250 ms, and one that is 1 ms slower is left out. With a near
 * cache a client stays with its random first choice unless that is 4 ms slower. The other copy gets
 * ten duplicate reads a second, which measure it.
 *
 * <p>A read is hedged to the other copy after a learned delay of 1 to 5 ms. Such hedges add at most
 * a fifth to the packets, in bursts of 32. A read that is denied one joins the next, and is hedged
 * regardless after a quarter of its deadline or a {@code BUSY} reply. Sessions are checked by key.
 * Writes, scans and the changes feed go to voters. The client finds an added read replica within 2
 * s.
 *
 * <h2>Batching</h2>
 *
 * <p>While calls are coalesced, a connection with a round trip under 4 ms sends once per 2 to 4
 * round trips, and at least every 2.1 ms (3.1 above 4 shards, and 4.2 above 16); a more distant one
 * sends every 1 ms. At any rate, while a connection's last three probes all waited 1 ms or more in
 * a queue, its interval is up to twice that delay (above 16 shards, 8 times its excess over 3 ms,
 * if that is longer), and at most 34 ms. Calls on which a thread blocks are not counted.
 *
 * <h2>Bulk writes</h2>
 *
 * <p>Rows travel in batches of up to 256, and wait for a batch only while an earlier one is in
 * flight. {@code writeRow} blocks while the window is full. The window grows to half of {@code
 * maxInFlightRequests} rows, or to 2,048 per shard up to 524,288 if that is more, within 32 MiB. A
 * shard whose last batch took over 4 s gets one batch at a time. The window halves when rows are
 * refused. A row refused with {@code BUSY} or {@code UNAVAILABLE} is repeated for up to 60 seconds.
 * Every other failure, including {@code UNKNOWN}, goes to the listener on the calling thread. Rows
 * with the same key are written in order. A batch takes about two round trips to the farthest
 * region, so the default window of 32,768 rows allows about 250,000 rows/s at 70 ms. The nodes pace
 * these writes; {@code RequestOptions.withBulk} asks the same for a single write. A load delays
 * reads on the same connections, so give it its own client beside latency-sensitive traffic.
 */
package dev.currant.client;
