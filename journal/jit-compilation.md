# JIT compilation after the warm-up

## Problem

Half a minute after 24 nodes on 32 cores reported ready, their compilers still took 10 cores, and read p99 was over 100 ms.

## Causes

From `-XX:+LogCompilation` on a node of three under the standard mix:

- **The warm-up ends with two thirds of the work undone.** C2 had used 6 CPU-seconds when the node was ready, and 20 after 50 s more. It compiled 579 methods before and 892 after.
  A method needs 5,000 calls, but the 20,000 commands held 1,750 writes, and code that runs once per heartbeat needs half a minute.
- **Compilations are large.** The slowest produce 30 to 66 KB of code each, and callers such as `deliverWrites`, `admitWrites` and `poll` are compiled separately.
- Deoptimization was the first guess, but repeated compilations were only 18% of the time after the warm-up.
- **A first sale does both.** After 70 s of steady traffic, C2 was active for 0.3 to 0.5 s in 10 s, and in the sale for 4.2 to 7.9 s (elapsed time on a busy machine). Half of it was methods that had never been hot, and half
  followed uncommon traps in 13 to 20 methods, in branches for overlapping writes of one key and for waiting reads (`EntryTable.advanceGate`, `CachePartition.readRow`, `ReadInbox.deliverReads`).
- A peer's freeze and its waking each cost 0.7 to 1.5 s, with traps in `Peer.isReachableVoter`, `Replicator.onFlushed` and others.

## Options

CPU-seconds of C2 per node until 50 s after it was ready, as the mean of three nodes. One run each, on an oversubscribed machine:

| options | C2 | verdict |
| --- | --- | --- |
| Default | 20.4 | |
| `FreqInlineSize=70`, `InlineSmallCode=600`, `MaxInlineLevel=6` | 8.4 | |
| The same without uncommon traps | 8.6 | No gain here; not run with a sale. It [costs throughput](latency-spikes.md). |
| The same with an AOT cache and its method profiles, trained on this traffic | 7.4 | Dropped. After the warm-up it was 4.6 against 5.3, and each build needs a training run. The cache holds no compiled code. |
| The second row with the new, longer warm-up below | 9.7 | |
| **That without `MaxInlineLevel`** | 9.2 | Chosen: the depth limit saves nothing. |
| That with only `InlineSmallCode` | 15.4 | |

Less inlining costs [about a tenth](poll-pacing.md#each-mechanism-at-saturation) of pipelined throughput. So it applies to nodes with under four cores, where the compiler competes with requests.

The warm-up now sends more writes, shorter packets, bulk batches, leases and the Java client's options. That change was not measured alone.
Running it until the compiler is half idle (de36dc4) was dropped: every restart would take longer, and the limit holds without it.

## Result

`benchmarks/many-nodes/cold-start.sh 8 20`: 24 nodes on 32 vCPUs of AMD EPYC get 120,000 unbatched reads/s and 3,600 writes/s as soon as `cluster start` returns. Figures are for each 5 s:

| build | start, s | read p99, ms | C2, cores |
| --- | --- | --- | --- |
| 72d2396 | 25 | 177, 138, 81, 18 | 13.2, 14.7, 9.4 |
| de36dc4, warm-up until the compiler is idle; the host withheld a tenth of the CPU time | 37 | 167, 7.7, 10.1, 5.6 | 6.0, 1.7, 0.6, 0.5 |
| The same on a calm host, without poll pacing | 30 | 27, 2.4, 1.3, 1.0 | 4.3, 1.1, 0.5, 0.4 |
| **de36dc4, 20,000 commands** | 21 | 115, 3.0, 2.0, 1.9 | 7.9, 2.4, 0.8, 0.5 |

**48 nodes still fail requests in the benchmark's warm-up**, which starts at the full 200,000 reads/s. With the longer node warm-up and 300,000 keys, 293,000 items had failed by 10 s after it, and 16 more in the next 40 s.
The load generator's JVM is cold then too; its share was not separated.

At e8b4018, two runs on 24 nodes gave 40, 2.3, 1.9, 1.8 and 41, 2.1, 1.9, 1.8 ms. `bench scenarios/many-nodes.yaml --seed 1 --duration-s 56` failed 6,718 items before its first fault, all with `BUSY` from the client's
send window, on two shards. Its read p99 was 5.1 ms, and 73.2 ms against a limit of 72 for the frozen far node's keys. Earlier builds [failed 0 to 61,000](thousand-nodes.md), so no gain is shown there.

## 48 nodes: warm-ups that never ran

A run failed 258,000 items in its first seconds, with a fifth of the cores idle. My guess was the cold load generator, but a second cold generator failed none on the same nodes. The failures were concentrated on a few shards.
One such node's log had "warm-up failed": it had released its temporary ports before binding them, and another starting node's connection took one. Of 18 nodes, three had no complete warm-up.
The ports now stay bound (`PortReservations`), and 18 of 18 ran. No test saw it, since a failed warm-up is only logged.

**That was not the main cause.** At aeaa413 the scenario still failed 156,000 items, and 25 more in the next 40 s. The five shards with the most missed deadlines were the same, in the same order, as before the fix, with the same seed.
So the failures follow the keys, perhaps the hottest, and not a random node. That was not diagnosed, nor why e8b4018 failed only 6,718. The run also missed two read limits: 11.3 ms for the sale, and 94.7 against 72 for the frozen node's keys.
