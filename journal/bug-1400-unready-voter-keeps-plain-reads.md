# Bug 1400: a voter that is not ready keeps its plain reads (fixed on virtual time)

**Found by** two runs on [separate machines](scale-one-shard.md). A stock client keeps its node until it reloads the slot map, whatever that node's `PING` says.

| state of the voter | plain reads at it |
| --- | --- |
| Woken from a freeze of 8 s, and replaying for another 8.5 s with a gap of 8 to 15 s | None was answered in time. These were the 9% "outside the faults": the declared fault ended 7 s before the replay. |
| Rebuilt, serving with a cold cache of 100 million rows and `direct_io` | All timed out for the last 43 s of the run. |
| Not serving, and so forwarding to its read replica | p50 of 30 to 200 ms |

**Wrong guess.** The stock client's connection was thought not to recover from the freeze. The time series shows that it had p99 20 ms one second after the gap had closed.

## Causes and fixes

1. **A lagging or cold voter answered plain reads itself.** One read that waits delays every later reply of its connection. Due times make these reads linearizable over all copies, so the voter now forwards them while it lags by 0.5 s.
   It does so too while its cache fills, if its region has a read replica, and beyond `max_cache_fill_wait_ms`: that fill takes 110 to 175 s at full size. If no other copy is serving, it answers them itself.
2. **A read that was forwarded within its own shard carried the connection's whole token.** A read replica's reply raises every entry of that token, so the next read waited there for up to a link delay, and on a shared connection the waits added up.
   Reads of other shards already carried an aged token, and checked recent versions by key. The own shard was left out because the local replica's answers have no such record. The token now remembers its clock as of the last local answer, and the read carries at least that.

`SlowNodeTest.laggingVoterForwardsPlainReads` pauses the voter's replica thread, on virtual time. Read p99 on a shared connection, with a read replica:

| variant | p99 |
| --- | --- |
| Before | The reads fail with `DEADLINE`. |
| Forwarding with the whole token | 97 ms |
| The same without hedges to other regions, whose replies were first taken for the source of the fresh token | 105 ms |
| Forwarding with the aged token | Under 10 ms |

Forwarding only the cache misses of a cold voter was rejected: each local hit would raise the token again.

## Not shown on real processes
Six nodes on six cores of a busy machine, with 20,000 plain reads/s and 6,000 writes/s; one run before the change and one after. After a freeze of 8 s, **the backlog of the shared connection still ended only when the gap closed**: 2.8 s after the waking, against 1.7 s before, with a shorter catch-up.
At 2,000 plain reads/s it ended after 0.5 s, and that catch-up was about as short. Either forwarding on cold code drains 50,000 items no faster, or these reads are not forwarded. That was not traced.

## Later runs on real processes
`cold_cache_delays_plain_reads.py` sends 10,000 reads/s on one connection. Six nodes shared five cores, with `warm_up=false`.

- **A rebuilt voter with a cold cache does forward** (`--rebuild`, one run). All 200,000 reads succeeded, and it loaded 289 rows from its disk. Read p99 was 1.7 s in the first second, and 4 to 45 ms from the sixth.
- **After a freeze of 8 s** (`--freeze`, two runs), the backlog of 80,000 reads ended 1.8 s after the waking, without a failure.
  In the traced run the first reply took 0.7 s. The read replica got about 700 commands before the voter had caught up, and the voter answered the rest itself in 0.7 s.
  So the reads are forwarded, but a node's first forwarded reads are slow. Whether that is the new TLS connection or code that is not compiled yet was not separated.

With `warm_up=true`, one run each: the freeze's backlog ended after 1.0 s, and the rebuilt voter had a p99 of 517, 258 and 16 ms in its first three seconds.
