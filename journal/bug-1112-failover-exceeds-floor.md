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

## Test
`StallingVoterWriteTest` has the first three rows, two of them as expected failures.
