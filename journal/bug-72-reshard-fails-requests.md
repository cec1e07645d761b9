# Bug 72: requests fail during a reshard

**Found by** the project's own runs. **How it showed.** On 32 idle cores, `scenarios/reshard.yaml` failed 0.16% of its requests, and 55,953 items before the first move. Every figure below is one run.

## Causes and fixes

**1. The client refused calls after a stall of about 170 ms.** With data in tmpfs, every failure was its own `BUSY`, for a node that "reads requests more slowly than they arrive". Often the node had read them all.
The send window opened only on probe replies, and those waited up to 460 ms behind other replies in a cold client's socket. New calls were then refused after 62 ms of backlog.

Now every reply confirms the bytes before its request. A backlog that the client's thread caused may last half of the deadline; a node's still gets a quarter. New calls are refused at once only after a second of refusals.
At the start of the traffic on 12 cores, failed items fell from 47,318 and 44,723 to 0. Test: `TransientBacklogTest`.

**2. Table files delayed the log's flushes.** On a real disk, 150,431 items still failed, many with "the disk is too slow". All replicas write snapshot files and compact at once, and `bytes_per_sync` only starts writeback.
In a test program with 12 such writers, the slowest `fdatasync` took 133 and 122 ms. If each writer waited for its previous writeback, it took 14 and 12 ms, at the same throughput.
`strict_bytes_per_sync` does that. In the next full run no flush of a probe took 100 ms, and 42,188 items failed; its host was also calmer. `RocksSettingsTest` checks only the option.
RocksDB's rate limiter was rejected on paper: it needs a rate, and would also slow the memtable flushes of a handoff.

**3. Eviction starved the replica thread.** Each import and release scans the cache in steps, but took the same monitor again at once. Stack samples showed the replica thread blocked for 70 to 190 ms at 8 million rows.
The partitions now alternate, and such stalls fell from 36 to 2. [An earlier trial](resharding.md#read-latency-during-a-move-not-solved) had dropped this change for lack of a measured gain. Test: `SlotEvictionTest`.

**4. The whole destination reported `DEGRADED`.** Caching the moved rows counted as the fill after a start, and the handoff waits only 5 s for it. The source then refused to forward the writes that had waited:
"this region's voter takes no write". Only a fill of the whole cache now makes a node unready. A move into a serving shard failed 2,890 writes before and none after. Test: `CacheWarmingTest`.

**Cost.** By reasoning: overload is refused up to a second later, and a client that is itself saturated answers more slowly. Without `sync_file_range`, as on ZFS, RocksDB calls `fdatasync` for each MiB.

## Result

With all four, the unchanged scenario with seed 1 on 32 idle cores **failed no request**, in the warm-up or afterwards, and no write took a second. It still misses one latency limit: read p99 was 17 ms for the sale in the worst window, against 10.

With fewer cores, requests still fail:

- **A new shard's nodes get their first load at the handoff:** all reads, and half a second of waiting writes. On 12 cores that move failed 10,218 items, and the move back none. The handoff itself took 0.5 s.
  Stack samples show busy threads in no one place, beside the JIT compilers. The lag starts quorum reads, which add to it.
- **On 12 cores the full traffic saturates the machine** during each copy, and 1.35% failed before fixes 3 and 4. The load generator is then starved as in [bug 73](bug-73-ready-nodes-fail-requests.md).

Both depend on CPU time, which the simulation does not model, so no deterministic test shows them.

[Routing around slow nodes](slow-nodes.md) did not close this. One run with nine nodes on seven cores, 300,000 rows and 15% of the traffic failed no read, but 300 writes around the second handoff. Read p99 was 713 ms.
