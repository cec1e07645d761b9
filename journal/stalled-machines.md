# Machines that stall (bug 1071)

## Problem
On separate virtual machines, about a third of the hosts deschedule their vCPUs for 5 to 20 ms at a time. A client with two of four cores stolen sent 700,000 of 1 million items to other regions (p50 28 ms, p99 166), while its neighbours had p99 6 ms from the same nodes.
In the far region, a slow moment of both local copies gave p99 150 to 225 ms.

## Causes, from the code
1. **Leaving the region replaced the local attempt.** Only one read in 32 still went to a local copy. One lost race in 32 restarted the ramp and doubled its steps, so copies that stalled once a second never got their reads back.
2. **After a stall of the client, both replies wait in their sockets.** The selector's order then decided the race, and the remote copy's wins counted against the local one.
3. **A stall of the whole machine** delays a probe in the machine's own network path, and the first iteration afterwards suspected the node.
4. **Amplifiers.** Hedges fired for reads that the client itself had delayed. Reads that left the region opened eight more connections per shard for duplicates, and got no lease.

## Changes
| change | cause |
| --- | --- |
| Every read races both regions from the start of a failover. The local share halves only after a step of 25 ms in which most races were lost, and is whole again after the first other step. A read that found no ready local copy joins the race when one returns. | 1 |
| The failover ends after a winning time of twice its losing time, at most 1.5 s. One that restarts within 1.5 s counts as the same. | 1 |
| The client reads a shard's local sockets before a remote one. | 2 |
| An iteration that starts 2 ms late restarts the probes' timeouts, for up to 40 ms of silence. | 3 |
| A remote hedge whose timer is 2 ms late is postponed, as a local one was. Racing reads get no duplicate. | 4 |

## On virtual time
`SlowNodeRun` with `STOLEN_CPU`, seed 1, 1,000 reads/s: all local copies pause together for 5 to 20 ms, and one time in 16 for 100 ms, a quarter of the time in all. Read latency in ms during the fault, before and after all changes.

| reader's region; nearest other | local copies | the client | p50 | p75 | p99 |
| --- | --- | --- | --- | --- | --- |
| `b`; 12 ms | 1 | Runs | 12.1, **0.2** | 12.2, **2.5** | 22, 21 |
| | 2 | Runs | 12.2, **0.3** | 12.2, **2.2** | 21, 32 |
| | 2 | Also pauses, with a near cache | 12.2, **0.0** | 20.0, **5.0** | 40, 38 |
| `c`; 62 ms | 1 | Runs | 0.2, 0.2 | 1.1, 1.1 | 86, 86 |
| | 2 | Runs | 0.5, 0.4 | 62.1, **1.3** | 83, 84 |

The first change accounts for these figures: a client that paused beside healthy nodes had no failover before either, since the simulation pauses no network path. So cause 2 has only `FailoverTest.localReplyWinsIfBothArriveDuringAStallOfTheClient`, and cause 3 a unit test.
The p99 of 32 ms is the price of returning: a pause of 100 ms that begins outside a failover must be detected first. Without the memory of the last failover, p99 with a pausing client was 45 ms instead of 38.

## On real processes
`bench` with one shard and read replicas on five cores, 8,000 reads/s per region, one run each. `SIGSTOP` paused the load process for 5 to 20 ms, half of the time.

| also paused | region `c` before: failovers, p99 in ms | after |
| --- | --- | --- |
| Nothing | 0, 24.7 | 0, 30.8 |
| Both copies in `c`, as above | 1,038, 30.0 | 187, 26.5 |

**This did not reproduce the 700,000 failovers.** A signal stops the process but not its network path, so the cause on those machines is not confirmed. The p99 values differ by no more than the regions do within one run.
Three quarters of the misses had a lapsed lease, before and after, and hits were about 50%.

## Rejected
- **Waiting a part of the remote round trip before a suspicion moves reads.** A suspicion makes no read slower, since the reads return with the node's first byte. The wait would break the limit of a round trip plus 10 ms after a freeze.
- **Letting a miss with a lapsed lease wait for the next lease.** Such a miss costs what it would without a cache, and no packet of its own. Waiting saves its bytes, but costs a second round trip whenever the row has changed.
