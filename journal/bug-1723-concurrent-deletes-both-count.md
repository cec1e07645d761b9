# Bug 1723: concurrent `DEL`s both return 1 (open; its fix was undone)

**Found by** a model that read the journal against the promises. The manual of 0.3.0 has it as a caveat.

**How it showed.** Three regions sent `DEL` for one key at once. On real processes, the counts added up to more than 1 in 20 of 20 trials. A program that consumes a one-time token by `DEL` would accept it twice.

**Cause.** The count comes from a read before a plain write.

## The fix that was undone

Commit 59be8e6d made `DEL` of one key an atomic update, and the same trials gave 0 of 20. With three voters on four cores, at round trips of 12, 70 and 62 ms, it cost this:

| | Plain write | Atomic update |
| --- | --- | --- |
| Median latency in a, b and c | 70, 80, 150 ms | 170, 160, 190 ms |
| A pipeline of 10,000 keys, warm, in a and c | 0.34, 0.46 s | 1.04, 1.24 s |

That broke the latency that 0.3.0 promised for a write. Deletes of large values also failed ([bug 2061](bug-2061-deletes-of-large-values-get-busy.md)), and a `DEL` that a pause had delayed lost [the check from 20 ms on](bug-06-abandoned-write.md#a-shorter-wait-if-the-key-was-written-meanwhile).
The old bug is the smaller one. Release 0.3.0 promised no atomic count, and named `GETDEL` and `DELIFEQ` for that purpose, whereas every cache eviction paid for the fix. So `DEL` is a plain write again.

One part stays: a connection stops reading at 2,048 keys with untagged updates in progress. Without that, up to 6,097 of 10,000 pipelined updates got `BUSY` on cold nodes.

## Why a plain write cannot have an exact count

Two deletes that agree on which one found the key have solved consensus. A plain write has no step that excludes a competitor.

| Rejected by reasoning | Why |
| --- | --- |
| Count by the row below the tombstone, once all streams have passed it | A late voter can still commit a lower delete, and count the same row. Excluding that is what a reservation does. |
| Take the reservation at the client's own voter, without the sequencer | It saves the way to the sequencer, but competes with it for every busy key, and keeps the other limits of updates. |
| Use an update only if the read finds the key | That is the usual case of an eviction. |

**Tests.** `DeleteCountTest.knownIssueConcurrentPlainDeletesAllCountTheKey` is the expected failure. `deleteTakesAsLongAsAPlainWrite` guards the latency. The cases that checked the exact count, and `DeleteSeedTest`, now send `DELIFEQ`.
