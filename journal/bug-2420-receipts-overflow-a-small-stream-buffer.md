# Bug 2420: updates overflowed or underused a small stream buffer

**Found by** simulation seed 773, which had long been listed under [bug 1384](bug-1384-open-seeds.md) as a backlog after a move. It gave no wrong answer.

**How it showed.** 63 of 3,463 requests to a healthy quorum failed, first with `no quorum granted the key's reservation`. The scenario has two voters, 3% loss, values of up to 12 KB and a stream buffer of 105 KB. It failed with 23 of 30 run seeds, and with none at a buffer of 4 MB.

**Causes.**

1. A result's receipt holds the replies to all its attempts, and enters every stream at once. Its limits were 2 MiB per result and 8 MiB in all, whatever the buffer. After a move, one result had 78 attempts, and its receipt closed the stream. Both voters then became sequencers, and the retries formed the next such result. At `stream_buffer_mb: 4`, a burst of 540 `GETEX` of 15 KB values does the same.
2. A voter forwarded no update while an eighth of its buffer was unacknowledged. That counts all records in flight. At 4 MB and a round trip of 62 ms, 10 MB/s of plain writes made its updates get `BUSY`.

**Fix.** A receipt omits the replies with values once a quarter of the buffer of a write quorum's streams is in use, as it already did beyond 2 MiB. The forwarding voters share half of a buffer: each gets a quarter at three voters, and an eighth at five.

**Cost.** If the sequencer fails just then, a retry whose reply was omitted gets `UNKNOWN`. With the default buffer that needs a backlog of 14 MB.

**What stays.** The seed's load is close to what 105 KB carry per round trip, and 2 of 40 run seeds still fail, first with `BUSY`. The lowest setting is 40 times as large.

**What failed.** Deferring the attempts whose replies did not fit ended the overflow, but 27 of 30 run seeds then failed, since each deferred attempt is sent again.

**Test.** `SmallStreamBufferTest`.
