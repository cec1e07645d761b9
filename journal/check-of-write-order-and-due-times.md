# A check of the write order and due times

A model that had not written the code read the changes since e6180f52 to the write order, the interval clock, due times, forwarding, pipelines and the Java client's routing.
It then tested unchanged nodes as separate processes, on three cores, with the C1 compiler, the serial collector and no warm-up.

## Finds

All three came from reading the code. The runs with random faults found none of them.

| Bug | Effect | On db68caf4 | Without the trigger | On e6180f52 | On f5982f7f |
| --- | --- | --- | --- | --- | --- |
| [700](bug-700-backfill-hides-a-seen-row.md) | Beside a backfill of its key, a `GET` returns an older value than its connection has read (promise 4). | 28 of 30 | 0 of 30 | Not run | 0 of 30 |
| [701](bug-701-simultaneous-writes-get-no-floor.md) | Two simultaneous `SET`s on two I/O threads of a healthy node fail after 1 s. | 17 of 1,005 | 0 of 708 | 0 of 1,618 | 0 of 814 |
| 702 | A write whose client timed out and closed its connection replaces a later acknowledged write. | 16 of 16 | 0 of 16 | 0 of 16; 1 of 16 on overloaded cores | 16 of 16 |

In bug 702, the coordinator is paused for 150 ms while the write waits for its floor. After the pause, the I/O thread handles other clients' reads before the close, so the replica thread stamps the write first.
`chooseStamp` raises the old floor to 1 ms below the newest reserved clock, which lies above the later write's version. Without those reads, no write was lost in 72 trials.
The one loss on e6180f52 was not diagnosed. The fix came after this check.

## Runs with random faults

Clients at every node sent pipelines of plain, session, quorum and multi-key reads, scans, writes, deletes and bulk batches on 7 keys, for 40 to 70 s per run.
A new checker looked for stale and backward reads, versions out of order, broken sessions, and values that were refused or never written. It skips a reply whose version no other reply reveals, such as a nil from `GET`.
With `hold_tokenless_reads=false` it reported 1,926 backward reads, so it can fail. It reported nothing in these runs:

| Commit | Cluster | Faults | Recorded operations |
| --- | --- | --- | --- |
| 7570eb31 | Two shards | Pauses, cuts, loss, delay, a kill | 43,416 |
| 7570eb31 | A read replica per region | Pauses, cuts, loss, kills | 67,139 |
| 7570eb31 | `tombstone_retention_s=2` | A reshard to two shards and back | 74,595 |
| db68caf4 | Six Java clients, three with a near cache | Pauses, cuts, loss, delay, a kill, three wiped disks | 202,449 |
| db68caf4 | `max_hold_ms=30`, `tombstone_retention_s=1` | Pauses, cuts, loss, delay | 108,766 |
| db68caf4 | 41 keys of up to 150 kB, `cache_size_mb=1`, `stream_buffer_mb=4` | The same | 42,975 |
| db68caf4 | `ack_hold=off` at one voter | The same | 45,950 |
| f5982f7f | Three I/O threads | The same | 79,421 |

## Untried leads

- Bug 702's race with a killed forwarding node or `CANCELWRITE` instead of a close, and with a stalled link instead of a pause.
- A `HoldReport` that is lost just as a large flush lengthens the hold. A row without a due time might then be returned too early.
- Five regions, W = N, slow disks, a restart on an old disk, and faults during a reshard.
- Suspends, steps and slews. The interval clock was only read.
- The changes feed, `BulkWriter`, conditional writes, backup and restore.
- Over 150,000 reads/s, where the base hold differs from the whole hold.
