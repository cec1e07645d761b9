# Read replicas: the protocol

## Problem

A region had one copy of each key. While that node was down, its reads took 65 to 110 ms at p99. A second copy
must prove its reads without the first.

All figures are simulated: round trips of 12, 70 and 62 ms, 1% loss, the standard mix at 60,000 reads/s, and a
sale key with 5,000 writes/s from all regions and 20% of the reads. Outages last 8 s. "Slow" is the share of the
sale key's reads over 10 ms in the worst region and 10-second window.

## Two voters per region, or read replicas

N=6, W=4 ran on the unchanged protocol with the limit on N raised. Clients used the second voter of their region,
without sessions, and the fault hit the first. One seed each.

| Fault | N=6: slow | N=6: write p50, ms | Read replicas: slow | Read replicas: write p50 near, far |
| --- | --- | --- | --- | --- |
| None | 0.01% | 53 | 0.00% | 81, 83 |
| `a` dead | 81% | 74 | 0.00% | 80, 82 |
| `a` frozen | 82% | 74 | 0.00% | 80, 82 |
| `a` wiped | 81% | 74 | 0.00% | 80, 82 |
| `a` flushes in 200 ms | 80% | 74 | 0.12% | 82, 84 |
| `c` dead | 40% | 53 | 0.00% | 78, 83 |
| `c` frozen | 39% | 53 | 0.00% | 79, 83 |

The guess that six voters need no rules for pending entries was wrong. At W >= 3 a voter's own vote no longer
saves an entry, and from that vote on the entry gates its key until the far votes arrive. Six voters would need the
same gate times and a similar hold. They also have 24 streams between regions against 12, and cannot be added
online. Their gain is the healthy write latency. Read replicas were built.

## Decisions

| Question | Choice | Why not the alternative |
| --- | --- | --- |
| Both exemptions of the hold | One more input to each vote's firm time (`ReadReplicaHold`) | Switching the all-N rule off needs every coordinator's confirmation. With firm times, voters need not even agree on the list. |
| A promise per read replica, or one | One time for all | It binds every vote anyway. Near read replicas get the far one's 40 ms as free slack, and a removal cannot lose it. |
| A restarted voter | Its votes are firm for 500 ms, with or without read replicas | Its previous incarnation may have had another list. They were already immature for that long, so only the all-N shortcut is lost. |
| Gate of a pending entry | The first vote's firm time, clamped between the two earliest `safe_until` of the other voters | The Wth smallest over all voters changes for every entry at every watermark. The clamp equals it at W = 2, is a lower bound above, and needs one sorted set per voter. |
| The two-hop hold | Always on | Starting it when a voter goes silent would give faster writes, but each short stall of a voter would then reach the read replica. Not measured. |
| Tokens | A read replica raises every entry and checks every entry | A new entry changes the format. One entry alone is skipped by its voter. |
| The token's clock | The highest clock heard from a voter | Each restart moves a replica's own clock a second ahead, and no voter follows it. |
| Pending entries on disk | None | No vote rests on them, and an old disk would relay ancient writes. Saved entries are flushed every 64 KB or 200 ms. |
| Estimates | None | Adding a node would shrink the error budget's share of every node in the cluster, which needs agreement. |

## What each step gained

| Step | Before | After |
| --- | --- | --- |
| A serving read replica no longer streams votes | Frozen read replica: 4 to 5% slow, p99 128 to 284 ms. Frozen `a`: 5.7% | 0.00% and 0.61% |
| Old pending entries below the cached row are skipped, and an entry from a quorum reply takes the firm time of its first streamed vote (measured together) | Dead `c`: 1.36%. Wiped `b`: 1.28%. Frozen `a`: 0.61% | 0.00%, 0.03%, 0.00% |
| The simulated client sends its clock for 0.6 s before it reads from a restarted node | Rolling restart: quorum reads for about 100 ms on each new connection | 0.00% |
| Leases add at most 12 ms to the hold, and 6 ms while a voter is unreachable | Write p50 with leases: 93 ms with `a` dead, 98 with `b` dead | 83 and 88 ms; the shortest median lease of a region falls from 12.8 to 7.4 ms |
| Heartbeats batch at a twentieth of the round trip instead of a tenth | Write p50 89 and 91 ms | 81 and 83 ms; 79 and 82 without batching |

## Faults that the seeds missed

- **A read replica voted.** `isVoting` was true in the state `SERVING`. Voters count nothing from a read replica, so 3,200
  seeds passed. But they took each vote for a relayed entry, and replicated a thawed read replica's whole backlog again.
  Seeds check no latency. A test now bounds the bytes that a read replica sends. The first two guesses, the overdue relay
  and an artifact of the simulated freeze, were wrong; a stack trace at the 800th pending entry led to it.
- **A short clock stop on a short link**, found by one of those 3,200 seeds. An offset's bounds ignored a shift within the tolerance,
  since the clock error covers it. On a link of 0.1 ms the causal bound is tighter and contains no clock error. It now takes the whole
  shift. Earlier seeds rarely had such a link, and there the all-N rule probably hid it. That fix was incomplete: a later seed slewed
  a clock during the measurement itself, so the bound now includes the tolerance too.

## Cost

Datagrams between regions, at 1,800 writes/s of 200 bytes:

| Loss | Voters only | With a read replica per region | Of that, sent by read replicas |
| --- | --- | --- | --- |
| 0 | 3.3 MB/s, 3,300 packets/s | 9.6 MB/s, 10,700 packets/s | 0.19 MB/s |
| 1% | 5.3 MB/s, 5,200 packets/s | 14.8 MB/s, 15,700 packets/s | 0.19 MB/s |

Every voter sends each value to each read replica. Sending it only from the coordinator would halve the extra bytes, but then
no other stream's watermark counts while the coordinator's stalls. It was not tried.

With 2 KB values at 3,000 writes/s and a dead voter, 5% of the leases were about 2 ms or shorter. The cause was not examined.
