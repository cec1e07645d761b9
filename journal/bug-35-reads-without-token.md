# Bug 35: reads without a token went backwards

**Found by** a model, and shown on real processes by a model tester. **Fixed.** [Due times](due-times.md) later replaced the wait of step 1 for most rows.

**How it showed.** A client alternates between two regions, or between two copies after `READONLY`, and passes no token. 14,108 of 60,576 reads went backwards at 9bc03b84.

**Cause.** A committed write is visible at `b` after one a-b delay. `c` may return the older row until the write can have been acknowledged. Neither read is stale, but a client that sees both goes backwards.

## Fix

Without a token, `c` cannot tell this client from a new one. So either every read at `c` asks a peer, or `b` withholds the row until `c` is bound to know it. The second delays only reads of new rows.

1. A row's W votes precede its installation. One hold later, every watermark sent before those votes has expired, so each copy that proves a read has the entry, visible or pending. `RecentInstalls` keeps the last installation time and the lowest recent version per slot.
   A read without `SESSION` copies its row, and then waits until that time plus the longest hold. Waiting first would starve a hot key.
2. Each heartbeat reports its sender's longest hold, and the longest that the sender hears of, which covers a voter behind a cut link. The wait uses the newest report, since the hold can grow while a vote travels.
3. A pending entry lacks a vote here, which follows its voter's last watermark. Unless the watermarks of all voters cover the read, it waits for the key's pending entries, the node's own included.

Reads with a token, and so all of the Java client's, never wait for this.

| Rejected by reasoning | Why |
| --- | --- |
| Keep two versions, and return the older until the newer has matured | No copy knows that a write is not acknowledged yet: all N votes end the hold early. With a lower bound added, a hot key would still wait for twice the clock error. |
| Wait for the maturity of the entry's own votes | A maturity leaves out the promise to the coordinator, and a relayed commit or a catch-up brings no votes. |
| Fence only the first read of a connection | A pool's connections are already open. |
| Wait until every copy reports the row | A dead copy would block reads. |

The model tester of the fix found five faults in it, and the simulation two more (bugs 181 and 182):

| Fault | Fix |
| --- | --- |
| A value that grew during the wait was copied before it was charged. One `MGET` exhausted the heap. | Charge it first. |
| Reads of one row ended out of order, so a pipeline fetched large values one per hold: 300 took 28 s. | Keep the order. |
| A backfilled row, with its low version, delayed every read of its slot. | Also keep the highest recent version. |
| A pipelined read took the unsettled row of an earlier read with a token. | It starts once that read has its row. Waiting for its reply instead made the holds add up, to 5 s in a second tester's run. |
| A scan waited for an entry that a stalled disk kept from committing. | Check scans again at later watermarks, as reads of keys are. |

## The remainder

The first fix left two ways to go backwards, and each was a choice between two promises.

- **Estimates.** An estimate is allowed to miss an acknowledged write, and so a write that another copy has returned. `GET`, `MGET`, `EXISTS`, `STRLEN` and `TYPE` can carry neither a token nor a confidence, so they now read at confidence 1.
  Refusing estimates to `CGET` without a token too was rejected: its `CONFIDENCE` would then mean nothing.
- **A cut where W exceeds N-W+1.** The coordinator's write may have committed elsewhere. It returned the old row once it had missed a voter for 0.5 s, so that its reads went on.
  The model tester of recorded histories showed that with four regions split two and two, in 5 of 5 trials. A read without a token of that one key now gets `DEADLINE` until the cut heals. Other keys, and reads with a token, go on.

## Limits

- From reading: a hold that grows while every path from its voter is cut; an own entry that two peers commit from a quorum reply while the local disk and their streams stall; `CHANGES` and purge bounds, which do not wait.

## Test

`TokenlessReadTest` reads one key at all replicas under each hold policy, with cut links. `TokenlessCommandTest` covers forwarding and scans. `reproductions/reads_without_token_go_backwards.py` passes.
`coordinatorThatIsCutOffFailsAReadOfItsUnconfirmedWrite` covers the cut.

## Cost

**Large for stock clients that read hot keys.** The median `GET` of a constantly written key takes 52 ms instead of 0.12 ([method](cost-of-fixes.md)). That misses the target of 10 ms for a flash sale read with plain `GET`.
A read of a key that was not written within the last hold does not wait, unless its slot is written constantly and the key was written since that began. A hot value of over 1 KiB waits twice, and a `GET` behind an `EXISTS` of its key waits for that first. With one voter dead and another's disk stalled, such reads fail for keys with an unconfirmed write.
`hold_tokenless_reads=false` restores the former latency, and the bug.

By reasoning: 17 bytes per heartbeat, 256 KiB per replica, and two stores per installed row.
