# The near cache

## Problem

At full size read p99 was 30 to 44 ms, and a program without any store missed 10 ms on the same machines: every read needs a packet. The plan had a lease on each reply,
a renewal for the whole shard with a cursor in each request, a confirmed switch that turns the all-N rule off, and a minimum version in each read. Four parts came out simpler.

## Firm votes instead of a switch

The all-N rule acknowledges a write whatever the holds say, so it would break a lease. But it needs the leasing node's own vote. Each vote therefore carries a second time, its node's lease end,
which binds the coordinator even with all N votes. No coordinator has to confirm anything, and the rule still caps the hold, so the busy margin needs no new limit.
A far voter's firm time has passed before its vote arrives. What remains is the coordinator's own rule, visibility plus a lease, which is why a lease is 16 ms: the far region's writes may take 20 ms more than a round trip.

## One command instead of a lease on each reply

The first design gave each item of a reply its own lease and ring position. That touches the hottest code in the server, twice: for direct and for waiting reads.
A connection's commands run in order, so a `LEASE` just ahead of a read says the same: the row is at least as new as that snapshot. The read path is unchanged, and the lease on a reply and the renewal are one mechanism.

Two traps of the plan vanish with it. An estimated answer may be cached, because the lease proves it and the answer's path plays no part. And the cursor stays in the node's connection,
so it cannot reach another node, and several requests can be in flight without repeating hashes. The price: a new connection starts with no renewable row.

## Listing at installation

| listing | problem |
| --- | --- |
| When a key becomes pending | A row that is read while its key is pending must be marked as not renewable, which needs data on each item. |
| At installation, with the lease limited by the earliest gate | One stuck entry stops all hits. At W >= 3 there is always one, since an entry stays pending after the local vote. |
| **At installation, and early gates exclude their keys** | Chosen. A gate in the lease's second half shortens the lease instead, or a sale key would never be cached. |

At W >= 3 a key that is written all the time is excluded all the time; other keys are renewed.

## Sessions

Minimum versions are checked by the client and not sent: a too-old answer is requested again with the current token. That needs no new state in the node's waiting reads, and no option per key in a `CMGET`.
The records are per client, not per session, so a hit writes nothing: it compares one clock with its lease's.

Sharing tokens among sessions had a trap that the plan does not name. A node echoes the request's token, so one forged cookie would have entered the client's token and ended all hits for good.
Only the clocks above the session's own are shared.

Without a near cache or read replicas nothing is recorded. A node skips its own region's clock, so a token costs nothing there.

## Clocks

The simulation slews clocks by up to a twelfth, as NTP may. A fast node and a slow client stretch a lease by a sixth, so the node grants five sixths.
The wall clock check compares whole milliseconds strictly, which costs about one more.

## Not built

After a node dies, its rows could move to another node's renewals once one stream's covered clock has passed the other's position. The surge without it is at most the load without a cache,
which the send window bounds, and shared misses absorb the hot keys.
