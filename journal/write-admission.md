# Write admission

## Problem

With 64,000 tagged writes in flight, goodput fell from 68,000/s to 16,000, and most failures were `UNKNOWN`. Writers at the other two nodes failed too.
Separately, a replica that died under batches of 500 writes of 4 KiB got some of them refused. `benchmarks/overload/writes.sh` shows the first; `WriteOverloadTest` shows both.

| cause | effect |
| --- | --- |
| The only signal was a stream's unsent bytes, which a write joins after its flush. | A burst was stamped before the signal rose. |
| While every stream was behind, 3 MB/s of payload were still admitted. | That is 26,000 small writes a second on top of a backlog. |
| A write that had waited in the inbox was stamped until its deadline. | Under a standing queue, every write was stamped too late: all of the work, and `UNKNOWN`. |
| The memory limit charged 128 bytes for a write that holds about 1 KiB. | It allowed 137,000 writes, two seconds of work. The garbage collector took 58% of a core. |
| A peer counted as behind until it had been silent for 500 ms, but a write waited for only 200 ms. | Refusals for a dead peer. |

**Why the tests missed it.** The simulation's CPU is free and its links have no capacity limit, so no queue forms; its clients are open loop, and failures at a fault are excused.
`scenarios/overload.yaml` is 97% reads behind the Java client's send window. The promise check does not saturate the write path.

## Design

- **One signal** (`SendBacklog`): the time that a stream needs for its unsent bytes plus the writes that wait for their flush. Below 20 ms on every stream, a write is stamped.
- **One refusal:** any other write waits, and gets `BUSY` at half its deadline, less a round trip. That replaces the 200 ms limit and the immediate refusals for large values and for a backlogged disk.
- The 3 MB/s floor applies only while some stream has room. It exists so that one slow peer cannot stop a quorum.
- A stream that has sent nothing for 100 ms is ignored while the others make a quorum. This covers a dead, frozen or half cut-off peer, and one whose disk is full, since its replica stops.
- A write is charged its real memory. From half of the limit on, the I/O thread refuses tagged writes of connections with over 64 KiB in progress, before it copies anything. The rest of the limit is for light clients.

## Options

One run each, three nodes and the link emulator on 5 vCPUs of AMD EPYC. Goodput in thousands per second; the driver resends at once after `BUSY`.

| | 16,000 in flight | 64,000 | 160,000 | `UNKNOWN` |
| --- | --- | --- | --- | --- |
| 72d2396 | 68 | 16 | 13 | 655,000 |
| **A backlog of 20 ms** | 81 | 71 | 77 | 0 |
| 6 ms | 78 | 69 | 68 | 0 |

The guess that a shorter backlog would help reads was wrong: their p99 was 25 to 185 ms either way. The replica threads wait for a core a third of the time, which delays watermarks more than the stream does.
The parts of the design were not measured apart.

Rejected on paper:

- **Stop reading the connection.** Writes would wait in the socket past their deadline, with the connection's reads behind them.
- **Refuse only at the head of the queue.** At 160,000 in flight that is 300,000 refusals a second on the replica thread, which is the bottleneck.
- **A window of unacknowledged writes.** Two near replicas would then outrun the far one, and its reads would fail.

## Refusals cost a core

Three runs on an idle machine did not confirm the table above. A driver that resends at once got a million refusals a second, which took one core of the five.
Cheaper refusals would only make that loop faster, so `RefusalLimiter` reads such connections more slowly, at 200,000 refusals a second per I/O thread.

| goodput in thousands per second | 16,000 in flight | 64,000 | 160,000 | read p50 at that node, ms |
| --- | --- | --- | --- | --- |
| 72d2396 | 97, 102, 113 | 40, 32, 29 | 10, 17, 17 | 84 to 492 |
| Unlimited refusals | 97, 131, 108 | 73, 98, 83 | 75, 77, 103 | 7 to 11 |
| **Limited refusals** | 96, 128, 135 | 87, 122, 127 | 100, 122, 131 | 0.8 to 1.9 |

In the last row no write got `UNKNOWN`, and no other client's request failed. `BUSY` took a median of 120 to 130 ms at 64,000 in flight, and 410 to 450 ms at 160,000.

## Bulk writes beside a lossy link

Bulk writes at first needed room in every stream. Heavy loss lowers a stream's rate to 1 MB/s, where 20 ms is 20 KB, so it stayed full: three simulation seeds failed their availability check. They now keep 0.5 MB/s while any stream has room.

## What remains

- Read p99 is 25 to 170 ms whenever writes saturate the cores, with or without excess load.
- On four busy cores (49,000 to 62,000 writes/s) the queue outlasts half of the default deadline, and up to 7% of a light client's writes at the overloaded node failed.
- The refusals for a dead replica did not recur on real processes at 72d2396 in four runs, probably because the stream's rate had grown before the kill. Only the deterministic test shows them, and no disk was filled.
