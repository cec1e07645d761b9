# Bug 1542: updates of hashes with many fields stall the sequencer

Three model testers found it: of limits, of updates and of storage.

## Symptom
Forty `HINCRBY`s of hashes with 100,000 fields kept the sequencer's replica thread busy for up to a second. The peers chose another sequencer, which stalled too, and the shard's other writes failed.

## Cause
Each evaluation decoded the whole hash into a `TreeMap`, up to three times for a batch, and the first time before any admission. One poll did that for up to 32 MiB of rows.

## Fix
- `HashIndex` records the fields' offsets in one pass. `HashEditor` finds fields by binary search, keeps the changes apart, and merges them with array copies. A scan for each field would have cost a group of 4,096 updates as many passes.
- A key's queue keeps the index of its last row, and a batch copies no large row that its queue already has.
- The sequencer loads rows from 16 KiB on at 200 MB/s at most, in bursts of 6 MB. It learns a cached row's length without copying it. The excess is [repeated, and then gets `BUSY`](bug-1540-update-replies-exhaust-heap.md).
- Validating a hash in `ATTRIBUTES` or `CSTORE` builds no map either.

A first version charged an update that changes nothing twice, for its load and for its quorum read. Under overload, the first charge then left nothing for the second.

## Figures
Three voters on four cores of a busy machine, one run each. The figures of 0.3.0 are the testers'.

| Load | 0.3.0 | Now |
|---|---|---|
| 40 `HINCRBY`s of hashes of 0.9 MB, at once | 35 to 37 `UNKNOWN`; stalls of 740 to 1,026 ms | 11 or 12 succeed, and the others get `BUSY`; stalls of 9 to 44 ms |
| 90 `HINCRBY`/s of one hash of 60,000 fields | At most 5 of 900 succeed, and under 30 of 300 other updates | All succeed |

One `HINCRBY` of a hash with 10 fields takes 181 to 185 ms in both builds.

## Tests
`UpdateEvaluatorTest.updateOfAWideHashAllocatesNoObjectPerField`, its `randomFieldUpdatesMatchAMapOfTheFields`, and `LargeUpdateTest.excessOfUpdatesOfManyLargeRowsGetsBusy`.
