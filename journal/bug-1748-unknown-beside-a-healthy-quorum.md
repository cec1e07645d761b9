# Bug 1748: three ways to `UNKNOWN` beside a healthy quorum (open)

**Found by** a model that compared the known issues with the journal. Each case gives an explicit error, and loses nothing. No fix was built; the verdicts are by reading.

| Case | Cause | What a fix needs |
|---|---|---|
| A write is in flight across the restart of a voter that it needs | The voter has forgotten its [key reservations](key-reservations.md#the-rules), and reserves all keys instead. | A log record and a flush for each reservation, and their transfer to a wiped voter. |
| An update is repeated after a plain write of its key | A plain write names no base, so the chain of receipts ends there. | Proof that the first attempt's result did not commit below that write. A voter that holds the later row keeps no record of that. |
| An `MSET` has 15 values of 1 MiB | Each value is admitted as a write of its own. The admission starts at 16 MB/s, and refuses what still waits at half of the deadline. | Admission of the whole command at once. It would then keep the streams full for most of a second, and every watermark would wait behind it. |

**Tests.** `HealthyQuorumUnknownTest` and `LargeMultiWriteTest` have an expected failure for each case, and the same script without its trigger.
