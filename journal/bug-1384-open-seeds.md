# Bug 1384: seeds that still fail

**Open.** About one seed in 1,000 fails on the last commits; [the last check](last-check.md) has the counts. The first five rows are wrong answers, and the rest failed requests. None was traced to its end, so each cause below is a reading of the seed's faults and errors.

| Seeds | What fails | Likely cause |
|---|---|---|
| 50044989 | A Java client's write ended with `UNKNOWN` at its deadline, and replaced another session's later, acknowledged write. | The shard's only voter had rebooted, and had served for 0.3 s. The two versions are 22 ms apart. That fits [bug 1505](bug-1505-clock-estimate-survives-a-restart.md), and the seed passes since its fix. |
| 50044744 | A forwarded `GET` returned an older row than a `QUORUM` read in its region 0.2 ms before. | `hold_tokenless_reads` was off. A trace at b05c652a shows that `a0` forwarded the `QUORUM` read to `a1`, and hedged it to `b1` after 10 ms. So the two reads used different copies, which that setting is documented to leave unordered. `REGION_ORDER` is stricter than the promise here, and was left as it is. |
| 50045371 | At a handoff, the destination reported a key as expired, and the source then returned its value. | The shards judge the deadline by different clocks. Their time led by over 3 s, and `max_hold_ms` was 20. [Fixed](bug-1520-false-expiry.md); `HandoffExpiryTest` is its test. |
| 50047817 | A quorum read returned a value 73 ms after its deadline had passed by the check's lower bound. | A false alarm: the wall clocks stepped back during the read, which [the check now allows for](expiry-design.md#other-findings). |
| 50031432 | A read returned a value 34 ms after its final deadline; the check allows 31 ms. | The shard's time led by 0.7 s after restarts, and `max_hold_ms` was 20. A final deadline follows the shard's time, as in [bug 1301](bug-1301-clock-step-expires-final-rows-early.md), where it comes early. Reads now [also compare the Unix time](bug-1911-keys-expire-early-after-a-restart.md#the-fix). |
| 50000549, 50006176, 50015106, 50023093, 50030557, 50032316 | 1 to 9% of the requests fail, first with `BUSY`. | In the first, 1,271 writes arrive within 7 ms just as a link is cut, at round trips of up to 235 ms. Seed 50030557 was [bug 2421](bug-2421-far-voter-makes-bursts-busy.md), which is fixed. |
| 773, 50004786, 50004966, 50018302, 50018931, 50033507 | 1 to 4% fail, first updates with `UNAVAILABLE` or `UNKNOWN`. | 250 updates/s of a few keys leave a backlog that outlasts a fault or a move by more than the second that the check allows. Seed 773 was [bug 2420](bug-2420-receipts-overflow-a-small-stream-buffer.md), which is fixed. |
| 50004368 | 1% fail, first plain writes that an update has overtaken. | Five of five voters, up to 216 ms apart, and one key with both kinds of write. The sequencer's own round trips are at most 21 ms, so it waits 71 ms for lower writes. But a far voter sends its write only after its own round trip of 216 ms. The seed passes on another course; `FarWriteBesideUpdateTest` shows the cause. A longer wait would delay all updates beside a slow voter. |
| 50001879 | Reads fail while partitions hold up a move for 5 s. | [Bug 341](bug-341-read-waits-for-a-withheld-vote.md) |
| 50012248, 50032626 | A write with `LOCAL` gets "the disk is stalled". | In the first, the disk's fault had ended 0.7 s earlier, but a flush could still take its 0.9 s. The check may be too strict. |
| 50033945 | A read gets `BUSY too many reads need the disk`. | Its node was shut down 2 ms after it was sent, so the error may only be misnamed. |
| 50033651 | An import stops and says that a shard was erased during its job. | The simulation had erased none then; it had moved slots, and replaced one voter's disk. The import loses nothing, but asks for `--restart`. |

These were not looked at: 50030578, 50039152 and 50045360 (failed updates), 50037461 and 50046672 (unexpected errors), 50046477 (a Java client did not reconnect in time).

Seed 224 passes since [updates are paced and keep late answers](bug-1546-update-overload-gives-unknown.md). It was not traced, so that may only be another course.

**Test.** `FarWriteBesideUpdateTest`. No test pins a failing seed, since any change of timing gives it another course.

## The last runs

| Commit | Seeds | Failed |
|---|---|---|
| 12465286 | 1,300 from 92000000 | 92000321 was [bug 2424](bug-2424-false-loss-after-a-common-start.md). 92001121 was the open part of [bug 10](bug-10-stopped-clock-without-clock-option.md), which the check did not exempt. |
| a8a00e1b | 0 to 199 | 14, each on the count of a delete. The check did not allow for a delete that its connection's later write replaces, and so has no tombstone. |
| 9d823c61 | 100 from 91002000 | None |
| Just before 46ff1f2a | 200 to 399 | 364: a retransmitted SYN left 6 ms between a write and its client's close, which the node took for a half-close. That is the open part of [bug 6](bug-06-abandoned-write.md), and the check now exempts it. |
| 661eb71d | 0 to 999, so `./currant simulate` exits with 0 | None |
| 661eb71d | 500 from 91010000 | None |
| b044ca18 | 2,000 from 92003000 | 92004110: 107 of 8,922 requests failed, first an update with "no sequencer answered". It was not traced. |
| 46c80a40 | 350 from 91011000 | None |

That is 4,250 new seeds, of the 20,000 that were planned. The scenario of seed 773 still fails with about one run seed in 20, so a change of timing can make that seed fail again.
