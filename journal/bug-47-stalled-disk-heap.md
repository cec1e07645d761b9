# K47: a voter with a hung disk ran out of heap

**Found by** the model tester for storage, with `fdatasync` blocked at a voter that served reads.

**Cause.** A backlog of 16 MiB stops the streams. Reads then go to the peers, and each newer row in a reply was queued for the log without a limit.

**Fix.** Replies may add 4 MiB to a backlog. Beyond that, a read that needs a newer row gets `UNAVAILABLE` and goes to another replica. So does one whose value is too large for a reply,
once the streams have stood still for 500 ms; it used to wait for its deadline. Unchanged keys are still read locally. The script then read 600,000 rows; 129 reads failed, all in its first ten rounds.

Installing the rows without logging them was rejected. The row buffers fill next, and a read replica skips entries whose rows it already has.

**Test.** `ReplicaMemoryTest.stalledDiskRefusesReadsOfNewRowsBeyondALimit`.

**Cost** (reasoned). Such a read takes two round trips.

## What a peer or a stalled disk can grow

From reading the code. The limits were not driven to their maxima together, and their sum exceeds a heap of 512 MiB.

| Structure | Limit |
| --- | --- |
| Entries queued for the log | 16 MiB, 4 MiB of replies, 8 frames per fetch, and one batch in flight |
| Pending entries | 64 MiB at each coordinator; an eighth of the heap at a start. Those whose commit notice was lost with a stream stay until the next fetch. They stop growing with the streams (`pendingEntriesStopGrowingWhileTheDiskIsStalled`). |
| Recently visible versions | 1 s; 250,000 at W >= 3 |
| Reads that wait for a pending entry | **Had none.** Expired reads are now dropped (`InFlightEntryTest`). |
| Quorum reads | 2,048 sent; unsent ones by `client_memory_mb` |
| Outgoing stream | `stream_buffer_mb` per peer, beyond the pending entries |
| Incoming stream | 32,768 segments and 256 watermarks per peer |
| Staged batches | Twice `stream_buffer_mb` |
| Batches queued for TCP | **Was 4,096 of 128 KiB.** Now 64 MiB per peer; no test. |
| Unwritten rows | 144 MiB |
| Row loads | 32,768 |
| Versions that a fetch remembers | 150,000 |
| Donor connections | 64, with a frame of 2 MiB each |
| A purge's lookups | **Was 256 values of 1 MiB.** Now 8 bytes of one; no test of the size. |
| `CHANGES` pages that wait for a flush | **Had none:** a future stayed per timed-out page. They now share one per batch (`requestsThatWaitForAStalledDiskShareOneFuture`). |
