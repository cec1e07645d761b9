# Bug 1549: a read ends a connection's group of updates

A model tester who followed the catalog guide found it. It stays open for large rows, and for commands that report versions.

## Symptom
On one connection, 20 sales a second of an item that was also read delayed every reply by over 30 s, without an error.

## Cause
A read must see the connection's earlier updates of its key, and none of the later ones. So it ended its group, and the key got one update per round: five a second.

## Fix
From feature level 3 on, a read between two writes of a group joins it as `Update.Read`. The sequencer returns the row as it is at that point. Reads behind the last write stay local.

- Each such read is a copy of the row, or of the fields that it names. The sequencer ends the group before a read of over 64 KiB, after 1 MiB of reads, or when its [window](bug-1540-update-replies-exhaust-heap.md) is full. It then sends fewer replies, and the node starts the remaining commands again. A retry gets the same replies from the receipt.
- If the group did nothing, its reads run as usual. If its outcome is unknown, they get `UNAVAILABLE`, since they could otherwise see later updates.
- Reads with leases or attributes join no group. The first version also excluded `DEADLINE` and `FALLBACK`, and copied the whole hash for `HGET`. A model tester showed that the backlog remained in all three cases (bug 1662). The price is that a read with `FALLBACK` can now fail, between two updates that get `UNKNOWN` ([bug 2403](bug-2403-grouped-read-ignores-fallback.md)).
- `PipelineWindow` judges a grouped read like an update. Before that, a hash of 2 kB at 1,000 sales/s had a p50 of 2.3 s, because the window shrank.

## Rejected, by reasoning
- **Returning the base once, and replaying the updates at the node.** The copies would then stall the I/O thread instead, and two evaluations would have to agree on the time.
- **`BUSY` after a long wait behind the key's earlier commands.** The default deadline is promised to start after those, and long pipelines on one key rely on that.

## Figures
One connection sends `CINCRBY`, `HGETALL` of that item and an unrelated `GET` for 8 s, until after the stock has run out. Round trips are 12, 70 and 62 ms. One run each, in which every read had exactly the expected stock.

| Region | Sales/s | Hash | p50 | Longest |
|---|---|---|---|---|
| c | 20 | One short field | 280 ms | 440 ms |
| c | 1,000 | 300 bytes | 290 ms | 470 ms |
| a | 1,000 | 300 bytes | 230 ms | 460 ms |
| c | 1,000 | 2 kB | 300 ms | 500 ms |
| c | 200 | 10 kB | 290 ms | 450 ms |

## Plain writes
Plain `SET`s or `DEL`s that alternated with reads formed no group, and had the same backlog. So did repeated `DEL`s of one key, since each starts with a read.

A connection's consecutive waiting `SET`s were already merged into the last. `WriteRun` extends that across reads: of four or more waiting plain writes, only the last is executed, and each read between them returns what the write before it would have stored.
That is linearizable. All of them have arrived before the last write starts, and none replies before it is acknowledged, so they can take effect in order directly before it. It needs neither the sequencer nor a feature level.

- If the write is refused, all are, and the reads run as usual. If it gets `UNKNOWN`, the reads get `UNAVAILABLE`. That is the cost, and the reason why fewer than four writes form no run.
- A run ends before a read that follows an absolute deadline.
- A value above 1 KiB waits for the connection's value window ([bug 2362](bug-2362-merged-reads-bypass-the-value-window.md)).
- `PipelineWindow` does not count the wait for the previous run.

In virtual time, 1,000 pairs of `SET` and `GET` a second from the far region get every reply within 1 s, also through a forwarding node.

Commit d606e4e6 had let a plain write lead a group of updates instead. It was undone, since 4 of 200 seeds failed `WRITTEN_VALUES`: that check needed a committed row for each plain `SET`.
`ReplacedAccesses` now exempts the writes that a stored one can have replaced, and the reads that agree with them. A plain delete in such a position is not checked, since a tombstone does not tell its command.
Its first version landed with false alarms in 14 of 200 seeds, for the count of a replaced delete, because only the end of that run's output was read. Commit 9d823c61 corrected the check. A model tester found no fault in 480,000 checked replies of real processes.

## What stays
These still take one round for each write, and the connection's backlog is bounded only by its window:

- `CSET`, `CDEL` and `CGET` between plain writes. Their replies have a version, which only a stored row has. Their `DEADLINE` bounds the wait.
- Reads after a `SET` with `EXAT` or `PXAT`, which a model tester showed with replies after 13 to 18 s (bug 2361). Only the shard's time tells whether that deadline has passed, and a forwarding node with a wrong wall clock would return an expired value.
- Values so large that the connection's window has fewer than four writes. At 400 kB and 12 a second, the tester waited for 5 s, before the fix of 2362.
- Updates that alternate with `DEL`, or with reads of a whole row above 64 KiB.

No default bound was added for them, by reasoning. A node cannot tell such a backlog from a long pipeline, which 0.3.0 promises to complete: in both, the window is full and the socket has more. Refusing the new writes would not make the errors prompt either, since they wait behind the earlier replies.

## Tests
`GroupedReadTest` and `WriteRunTest`. Each has an expected failure for what stays. The seeds that send updates through the real servers mix reads into their pipelines.
