# Bug 1112: after a failover, one coordinator's writes exceed the pacer's floor

## Symptom
Found in [the second rehearsal](scale-one-shard.md#second-rehearsal) on separate machines, whose CPUs stalled for 5 to 20 ms at a time.
At 15,000 writes/s of 216 bytes on one shard, 9 to 14% of the writes got `BUSY` while a voter lagged, and 17% while one was down.

## Cause
Stalls look like a queue, so [`WritePacer`](write-pacing.md) falls to its floor of about 8,100 such writes per second. That floor is per coordinator, and assumes that all three coordinate.
A lagging voter reports `SLOW_WRITES`, and its writes then go to one neighbor, just as a dead voter's do. That neighbor gets 10,000 a second, and refuses up to 19% of them.

The first guess was that writes were refused below the floor, at 5,000 a second per voter, by `SendBacklog`, `WriteThrottle` or the link's `Pacer`. The reports speak against it. Two regions lose about the same number, as they would behind one coordinator:

| Run | Failed writes of 200,000 in a | In b | In c |
| --- | --- | --- | --- |
| 1 | 28,493 | 28,661 | 0 |
| 4 | 4,031 | 4,010 | 0 |
| 5 | 6,822 | 26,183 | 23,458 |

That is an inference: the reports do not name a write's coordinator.

## Reproduction
`MemoryShard` on virtual time, with round trips of 40 ms and 10 packets per millisecond and thread. A stalling thread stops for 5 to 20 ms, and then runs for 1 to 19. One run of 5 s each:

| Thousands of writes/s at voters 0, 1, 2 | Fault | `BUSY` |
| --- | --- | --- |
| 5, 5, 0 | Voter 2 stalls | 0 |
| 10, 5, 0 | Voter 2 stalls | 5,330 of 75,000 |
| 10, 5, 0 | Voter 2 is dead, and the others stall | 3,917 of 75,000 |
| 10, 5, 0 | Voter 2 is dead, and only voter 1 stalls | 0 |

So a slow voter does not limit the other two below the floor. Without the limit on packets, a thread drains its socket in the first millisecond after a stall, and no write at these rates is refused.

## Fix
While some peer coordinates under an eighth of the floor, a coordinator's floor is 1.5 times as high: about 12,100 such writes per second. Two coordinators then load the replicas as three did.
`PeerWriteRates` measures that from the entries that arrive, so no packet changes, and it covers a dead voter, a slow one and an idle region alike.

The first attempt gave each coordinator what its peers left of the three floors, up to twice its own. It cured the refusals, but let reads wait in an overload of all three voters, which no existing test noticed.
The likely reason is that a thread that lags sees too few of its peers' writes, and raises its own rate. The table has `BUSY` replies in the first three rows, and otherwise the share of reads at voters 0 and 1 that wait in the last 3 s:

| Thousands of writes/s | Fault, or packets per millisecond | Before | First attempt | Fix |
| --- | --- | --- | --- | --- |
| 10, 5, 0 | Voter 2 stalls | 5,330 | 0 | 0 |
| 10, 5, 0 | Voter 2 is dead, and the others stall | 3,917 | 0 | 0 |
| 14, 7, 0 | Voter 2 stalls | 24,568 | 2,393 | 4,165 |
| 30, 30, 30 | 10 | 0% | 8% | 0% |
| 30, 30, 30 | 7 | 41% | 65% | 41% |
| 30, 30, 30 | 5 | 78% | 94% | 85% |
| 30, 30, 0 | 7 | 0% | 0% | 0% |
| 30, 0, 0 | 5 | 74% | 13% | 23% |
| 30, 0, 0 | 4 | 1% | 4% | 30% |

## Cost and what stays
- The last row is the cost: a single overloaded coordinator, on threads too slow for the higher floor. With the dead voter, 14% of the reads waited instead of 11%, beside the additional writes.
- **The fix has not run on separate machines.**
- 30,000 writes/s exceed the shard's floor of about 24,000, so stalling CPUs still cause refusals there, as in run 8. So can a sale on top of a failover. The pacer cannot tell a stall from an overload.
- A stalling voter that keeps its own 5,000 writes/s fails many writes in `MemoryShard`: 15,090 of the shard's 75,000 got `UNKNOWN`, with and without the fix. Its thread has too little capacity, and `MemoryShard` has no forwarding. It did not report `SLOW_WRITES` at the end of that run, which is not explained.

## Test
`StallingVoterWriteTest` has the first three rows of the reproduction, of which two failed before the fix, and the overload at 10 packets per millisecond. There, 87 of 6,000 reads at all three voters wait, both before and after the fix, and 2,000 if the higher floor always applies. The test allows 5%.
Its expected failure shows what stays. With 30 packets per millisecond and no stalls, the shard accepted all of 45,000 writes/s. With stalls at all three voters, it refused 10% of 30,000.
