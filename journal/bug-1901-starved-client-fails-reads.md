# Bug 1901: a Java client that is short of bandwidth or CPU time keeps failing reads

**Found by** [the runs at full size](where-the-time-goes.md#bug-1901-a-starved-client-fails-reads), and by [a starved tunnel](client-stalls.md#open). Neither was traced there.
Both show on one machine with `network/starved_client_keeps_failing.py`, and the first case below on virtual time with `StarvedClientRun`.

## A full link

| Feedback | Change |
| --- | --- |
| The send window counted only requests. Its 1 MiB asked for seconds of replies, so every reply came after its deadline. | A probe that is late while replies keep arriving shows a backlog and its rate (`DrainMeter`). The window then holds 40 ms of that. The shard's other connections start from that size too. |
| The idle connections won every race, so reads were duplicated, changed their copy and left the region. That doubled the bytes and ended the hits. | If two copies' backlogs drain equally fast, the client neither hedges nor fails over, until a second after the last backlog and for at most 10 s (`SharedBottleneck`). |
| Leases came late, so hot rows were fetched for every read. | A queued read tries the near cache when its turn comes. During a backlog, young rows wait for their lease too, and such reads pass the admission. |

## A starved I/O thread

| Feedback | Change |
| --- | --- |
| Once leases lapse, every hit is work for the I/O thread, and its long iterations kept them lapsed. | An iteration takes 256 requests instead of 1,024, refusals included. |
| A refusal costs that thread about as much as an answer from the cache, so it did little else. | Callers are refused on their own thread if the expected wait exceeds 40% of the deadline. |
| After a stall, the whole burst was hedged, since the hedges of one millisecond count as one. This was the read of 173 ms in `SlowClientTest`, in 11 of 24 seeds. | A read's hedge waits for a quarter of the time that the read has been queued. |

The two changes to the start queue were measured only together. The real runs of the thread preceded the longer average of the expected wait.

Beside these, a read waited for a lease that seemed to cover it, and was then sent after all. `Lease.computeLapseNanos` had left out one rounding to milliseconds.

## Measured

Real processes on four cores, one run per cell, with a read replica. The link's runs have 15,000 reads/s, and the thread's 200,000.

| Shortage of 4 s | Before | After |
| --- | --- | --- |
| Half of the needed bytes, and then 1.5 times | Over 87% of the reads failed in each of the 10 s after it | None failed in the first 4 s after it. Four reads failed later, in a spontaneous backlog of 3 s. |
| The thread shares its core with eight busy processes | 3,000 to 23,000 reads/s succeeded from its second second on, with the link's changes | 108,000 to 129,000 |

On virtual time, a link with room for half of the misses answered at most 11% of the reads in its last two seconds. It now answers 49% without a near cache, and 76 to 82% with one; 50 and 80% are possible.

## What failed

- **A window of half the request's remaining time.** Replies came in time, but leases were 400 ms late, so the hits stayed too few for the link and the failures never ended.
- **The short window alone.** The client settled at 40 ms with fewer hits, took the overload for ended, hedged again and failed again.
- **An expected wait from the last 100 ms.** It refused reads after a stall of 300 ms.
- **A pause of hedges that keep losing.** The spontaneous backlogs start with the budget of local hedges, which counts the reads of one millisecond as one packet. For 32 ms, every reply can thus come twice, which overfills a link that is two thirds full.
  Hedges then paused for 50 ms after four losses in different milliseconds. On virtual time, the longest read without a shortage fell from 171 and 121 ms to 9 and 13.
  But a real shortage of 1 s failed 671 and 494 reads instead of 72 and 13, probably since `SharedBottleneck` needs those hedges as its evidence. It was undone.

## Cost, and what stays

- Reads fail while the capacity is short. In earlier builds of this fix, some also failed for up to 4 s after a shortage of bandwidth.
- The client needs about 0.2 s of races to find that the bottleneck is its own. On a link with 1.5 times the needed bytes, a short delay can thus still start a backlog of 3 s, with reads of half a second.
  On four cores of a busy machine, each of five later runs of the script had such a backlog after the shortage, in which 600 to about 8,000 reads failed. Four runs ended with `FAULT`: one of two before the fix of bug 2480, and all three with it.
- On virtual time, a thread with a tenth of its capacity for 1 s failed more reads than before in some cases, since callers were refused for a wait that then became shorter.
- A request behind a reduced window gets `BUSY` after [half of its deadline](bug-2480-late-busy-behind-a-full-link.md). It might have been answered in the rest.
- A node that becomes slow during a shared bottleneck keeps its reads for up to 10 s, unless it is silent for 250 ms.
- Beside a starved and then repeatedly paused voter, its region's reads had a p99 of 74 ms instead of 70, without a failure. That was one run each, on four saturated cores.
- A forwarding node has none of this.
- The run at full size was not repeated.

**Tests.** `StarvedClientTest`, all of whose cases failed before, `SharedBottleneckTest` and `SlowClientTest`. `StarvedClientTest.knownIssueHedgesFillALinkThatHasRoomForTheReads` is the expected failure.
