# Bug 1462: cold caches collapse (fixed while caches fill)

**Found by** [a run at full size](scale-four-shards.md#runs): while all caches filled, 39% of the Java client's reads and 99% of the plain reads failed. A model that reviewed the design then showed the likeliest cause on one node.
With a disk that serves 623 rows/s and 935 reads/s offered at a deadline of 200 ms, 9 reads/s succeeded in time. The others got their value up to 9.2 s late.

## Causes and fixes

| Cause | Fix |
| --- | --- |
| The queue held 32,768 loads without deadlines, so the disk served only reads that nobody awaited. | `LoadQueue` refuses a load that has not started an eighth of its read's time, and two average loads, before its deadline. That applies to tagged reads, and to those with `DEADLINE`. A timer does that, so a blocked disk gives errors too. The read still succeeds if another one has cached the row. |
| Clients filled the queue, which then refused the loads of peers, the sequencer and the warm-up. | The node's own loads have twice the limit. The lookups of quorum reads take turns apart from them, and expire within 500 ms, since a waiting reader repeats them. |
| Waiting misses paused a tagged connection, and with it its cache hits. | A backlog of loads counts as a slow disk, which raises that limit from 1 to 16 MB. |
| A node reported `READY` after 20 s of a fill that takes minutes, so clients returned to a disk that could not serve them. | It reports `DEGRADED` for the rest of the fill once its disk has had a backlog for 50 ms. A voter with a read replica in its region does so for the whole fill. |
| Cold copies forwarded their plain reads to each other. | A node forwards by choice only [while it is degraded and another is ready](bug-1461-rebuild-overloads-its-shard.md). |
| `cluster status --check` passed during the fill, so a rolling restart could leave every cache cold. | It fails while a node reports `cache_warming`. |

When all copies are cold, all report `DEGRADED` and serve their own regions. `CLUSTER INFO` then said `cluster_state:fail`, at which ioredis does not connect. It now counts a cold copy as ready ([bug 2400](bug-2400-cluster-state-hides-isolated-voters.md)).

## Options that were not built

- **Refuse at the enqueue, by the predicted wait.** With turns by client, the prediction needs every client's future arrivals. The timer needs none.
- **`DEGRADED` for every fill.** A region without a read replica would read from another one for minutes, although its disk keeps up.
- **`DEGRADED` only while the backlog lasts.** The reads would leave, the backlog would end, and they would return.
- **A refusal for peers.** It would need a new message, and the reader already asks every peer and repeats its request.

## Measured

The finder's script, one run: 672 of 949 reads/s succeed in time on a disk measured at 633 rows/s, the rest get `BUSY`, and the slowest reply takes 0.21 s.
The change to `DEGRADED` and the cache hits beside a backlog were not measured on real processes.

## Bug 1703: the first fix refused batches

The first version refused every load after half of its time, and after a 32nd of it during a fill, so that a miss would not delay a shared connection's later replies.
A model that tested it sent batches to a disk with 4 ms per read, one at a time. 8 to 17% of pipelined `GET`s failed, and during a fill 80% of the `MGET`s of 100 keys. Release 0.3.0 failed none.

A batch job always has a backlog, and the server cannot tell it from clients that do not slow down. So the short limit was removed, and plain reads have no limit. That script now has no failure during a fill.

## Plain reads on a shared connection

After that, an open-loop client's shared connection fell behind without bound when no copy was warm. The two kinds of client do differ: only a shared connection keeps sending short inputs while its replies are pending.
`MultiplexingDetector` counts ten of those, at least 5 ms apart. During an overloaded fill, such a connection's miss gets `BUSY` at once if its earlier loads would take over 100 ms.
A deadline on each load would not do: the connection is paused when its window is full, and so refuses only one window per deadline.

`cold_cache_delays_plain_reads.py` sends 10,000 reads/s, half of them of hot keys, to a disk that can serve at most 800 rows/s. One run each, the earlier build's beside other load:

| Build | Read p99 | Failed | Disk reads/s |
| --- | --- | --- | --- |
| Before | 6 s in the first second, and 21 s in the fourth | No later read was answered within the run's 25 s | |
| After | 1,045 ms in the first second, and 161 to 175 ms from the fourth | 36 to 44% | 680 |

The batches of bug 1703 still have no failure during a fill.

## Cost, and what stays

- The Java client's writes leave a voter with a read replica for its whole fill.
- A rolling restart takes as long as the fills.
- The 16 loads that a blocked disk is executing get no error until it returns.
- During an overloaded fill, a shared connection's cache hits wait up to about 0.17 s behind its misses. A pipeline whose producer pauses between commands counts as shared, and can get `BUSY`.
- Outside a fill, plain reads wait for an overloaded disk as before. So do those of a connection whose input never pauses, which looks like a batch.
- The first copy to finish its fill gets the reads of every region whose copies are degraded.
- The run at full size was not repeated.

**Tests.** `LoadQueueTest`, `FairQueueTest`, `MultiplexingDetectorTest`, `SlowNodeTest.multiplexedConnectionGetsBusyForMissesThatWouldWaitLong`, `SlowNodeTest.readsLeaveADegradedVoterOnlyForAReadyOne`, `ClusterStatusCommandTest` and `SlotDiscoveryTest`.
The expected failure is `SlowNodeTest.knownIssueCachedReadsWaitBehindAnOverloadedDiskOutsideAFill`. Refusing those misses too would fail pipelines whose producer pauses, which 0.3.0 answers at any time.
