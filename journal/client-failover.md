# Client failover and hedging

## Problem

When the local node freezes, its socket stays open and silent. Reads of its keys must still succeed within the nearest round
trip plus 10 ms, counted from the first moment, so detection has under 10 ms. Yet a healthy node holds a read for 20 to 40 ms
at the gate under `ack_hold=off`, and any JVM pauses for a few milliseconds now and then.

All figures come from `benchmarks/comparison/run failover` (10,000 reads/s and 300 writes/s, two shards, round trips of
12, 70 and 62 ms). The 32-vCPU machine had a load average of 45 to 70, so tails are noisy. Each variant is a one-line change
and was run once unless two figures are given.

## Options

| Option | Test | Result |
| --- | --- | --- |
| Hedging alone, 2% budget (`getSuspicionDueNanos` returns `NEVER`) | `a0` frozen for 2 s | More than half of the shard's reads fail at their deadline. A budget cannot carry a failover. |
| **Probe after 2 ms of silence, suspect after 3 ms more** | `a0` frozen for 8 s | p99 18.9 and 19.5 ms (limit 22) |
| | `c0` frozen for 8 s | p99 69.3 and 66.4 ms (limit 72) |
| During a suspicion, new reads go only to the remote replica and stay there | `c0` paused for 30 ms | Reads sent in the pause: p50 63.2, p99 65.6 ms |
| **The same, but recovery sends the outstanding reads to the local node too** | `c0` paused for 30 ms | p50 19.7, p99 34.3 ms: a short pause costs only its own length |

Rejected without a measurement:

- **Suspicion by read latency, or by silence without a probe.** The median read in `c` takes 22 ms under `ack_hold=off`, so a
  5 ms limit would suspect a healthy node. A `TAG PING` bypasses the gate.
- **Sending every read to both nodes during a suspicion.** After 8 s, the node would wake to a backlog of expired reads.
- **A hedge threshold from a latency percentile.** It learns from the delays that it should bound. The threshold is the
  nearest other replica's round trip plus 10 ms, because a legitimate wait ends with a quorum read of about that round trip.
  Round trips are the minimum of the last 16 probes; no read and no local measurement feeds the threshold.
  With the median read in `c` at 22 ms, three runs hedged 106, 0 and 0 of at least 100,000 reads.

## Keeping false suspicions cheap

- The client reads the socket once more before it suspects a node, and stamps a probe after the write system call.
  Its own pause is therefore never charged to the node.
- Only a reply that completes a call enters the session token, so a losing attempt slows nothing.
- Writes cannot race. They wait 20 ms for a suspected node before they move.
- Each suspicion copies all outstanding reads, which could spread an overload. Past 10 suspicions a second, the probe timeout
  is 40 ms. A real freeze in that state costs 0.5% of the reads of an 8-second fault.

A wrong guess: at first only unanswered reads kept the probes going, since a sent write cannot fail over anyway. A test on two
cores showed the gap. A node that froze with only writes outstanding went unnoticed for a second, and the next write was sent to
it and ended as `UNKNOWN`. Such a connection is now probed every 100 ms.

## A node that hears no peer

A node whose peer traffic is blocked still answers `PING`, and every read that needs the gate fails there at its deadline. Hedging covers 2%. The link
emulator cuts clients together with nodes, so no scenario showed it; reading the code did. With nftables dropping `c0`'s datagrams for 10 s, at 6,000 reads/s (seed 1, busy cores):

| commit | failed read requests in `c` | their p99 |
| --- | --- | --- |
| 490cc4c | 3,890 of 14,781 | failed |
| e5e38ae | 0 of 14,762 | 208 ms, which includes the 0.5 s until the node notices |

| option | verdict |
| --- | --- |
| `PING` says `LOADING` | Rejected: in a region that is cut off, forwarders and the client would stop sending reads at `CONFIDENCE 0`, which the node can answer. |
| The node refuses reads with `UNAVAILABLE` | Rejected: it cannot know whether the client reaches another replica. If not, the client repeats each read about 27 times. |
| **The probe `HEALTH` reports `DEGRADED`; the client prefers any ready replica** | Chosen. It costs nothing per request, and also covers a node that fills its cache, resumes or drains. |

Forwarding nodes still probe with `PING`, so a stock client gets `DEADLINE` for such a node's keys.

## Duplicates on a lossy link

At 0.1% loss, a frozen far node's keys had p99 125 ms: two round trips. A lost segment stalls the connection for one, and hundreds of segments are in flight.

| option | verdict |
| --- | --- |
| Hedge once the stall shows | It shows a round trip after the send, which is too late. |
| Race both other replicas | Calculated: the second is 70 ms away and stalls as often, so about 80 ms. |
| Spread the reads over connections | Calculated: under 1% needs one batch in flight on each, so about 32. |
| **Send every 1 ms, and each read again on one of eight connections in turn** | Chosen. A read is late only if both stall. |

One shard with `c0` frozen for 8 s, on eight cores, seeds 11 to 13, alternating. Both builds have the 1 ms interval, which by itself gained nothing. Read p99 in `c`, in ms:

| reads/s in `c`; loss | without duplicates | with | `b`'s own reads without; with |
| --- | --- | --- | --- |
| 5,000; 0.1% | 125, 123, 126 | 68, 73, 71 | 0.8, 5.1, 3.6; 3.7, 4.0, 4.0 |
| 33,000; 0.1% | 172, 153, 175 | 116, 111, 123 | 4.3, 5.2, 4.9; 4.7, 3.1, 4.4 |
| 33,000; 1% | 233, 247, 229 | 194, 189, 184 | 5.7, 6.0, 7.8; **18**, 8.0, 4.7 |

The nodes' CPU time did not differ beyond the noise. The limit of 72 ms is marginal in the first row: one stall of both connections, or one before the extra ones are open, is up to 0.7% of the freeze.
Duplicates are capped at 23,000 requests/s per shard, and stop on a connection with a standing queue of 16 ms.

## What remains

- **False suspicions under `ack_hold=off`.** About 100 reads per connection wait at the gate, and each suspicion copies them. Without any
  fault, a cluster that had just started gave 61 suspicions and copied 12% of the reads; the next run gave 17 and 2.6%.
  Read p99 stayed under 40 ms in both. Copying only the reads that are overdue would reduce this.
- **The first 30 ms of a fault in `a`.** The guess was that detection would dominate. But p99 over the first 100 ms was 20, 28,
  36, 45, 50 and 61 ms in six runs, and 16, 22, 28 and 30 ms when each read used an empty session. The likely cause: the token holds
  `a`'s clock at its last reply, which is later than its last packet to `b`. Then `b` waits until `c`'s stream passes that
  clock, 31 ms later. Those reads are 0.4% of an 8-second fault, but one of three 4-second runs with a killed node missed the limit
  (27.3 against 22 ms). A token that covers only what the reply needs, or a node that sends its clock to its peers before it
  puts it in a token, would remove the wait. The client cannot.
- **Failover at a high rate or 1% loss** still misses the limit, as above. That needs redundant datagrams between client and node, with their own handshake and congestion control.

## Figures up to release 72d2396

The figures below are from a 32-vCPU AMD EPYC guest with Temurin 25, on loopback, while other work kept the load average at 45 to 70
(about 10 for the runs marked \*).

**Read latency when the local node fails**, at 10,000 reads/s on two shards, with round trips of 12, 70 and 62 ms.
Each figure is one run's p99 in ms, counted from the signal.

    benchmarks/comparison/run failover 127.0.0.1:7400 NODE_PID STOP 8000

| Fault | Nearest round trip | First 100 ms | Whole fault | Other shard | 1 to 2 s after waking |
| --- | --- | --- | --- | --- | --- |
| Frozen for 8 s in `a` | 12 | 45.1\*, 19.9 | 18.9\*, 19.5 | 3.5\*, 4.6 | 3.8\*, 3.4 |
| Frozen for 8 s in `c` | 62 | 67.4\*, 67.7 | 69.3\*, 66.4 | 4.7\*, 3.0 | 6.6\*, 1.4 |
| Killed in `a`, first 4 s | 12 | 61.0, 27.9, 49.8 | 27.3, 19.0, 20.0 | 4.8 (first run) | |
| Killed in `c`, first 4 s | 62 | 76.8 | 68.4 | 4.1 | |

The first reads after a fault in `a` can exceed the round trip by more than 10 ms. Their session token may be newer than the last
packet that `a` sent to `b`, so `b` has to wait for a packet from the far region.
