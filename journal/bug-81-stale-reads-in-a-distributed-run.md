# Bug 81: two certain reads seemed stale in a distributed run

**Found by** the project's own runs. 2 of 13 million reads at confidence 1 were stale by the checker, with seed 1947601551644944521. Both were in region `c`, on the two most read keys.
The checker moved each acknowledgement to its earliest possible time, by error bounds of 1.0 to 1.5 ms per process. It was then [changed](scale.md) to fail only beyond doubt, on an unconfirmed explanation.

**Experiment.** The simulation has true times. It ran 305,947 reads at confidence 1 without a fault, with the same round trips, 0.1% loss, Zipf keys and 0.5 ms between a client and its node.
For each read that missed a version, the margin is the time from its sending to the receipt of that version's acknowledgement.

| Margin below | Reads | In region `c` | On the two most read keys |
| --- | --- | --- | --- |
| 0, which is stale | 0 | | |
| 1 ms | 0 | | |
| 2 ms | 7 | 7 | 4 |
| 3 ms | 27 | 27 | 14 |

**Result.** With two error bounds of 1.0 to 1.5 ms, the former check fails a correct system, in that region and mostly on those keys. So it was wrong, and is not restored.
No stricter check is possible with those clocks: within their error, a stale and a current read leave the same record. In one process the error is zero, and the check is exact. A model tester ran 64 million reads under faults in that way at 9bc03b84, and none was stale.

That the two reads themselves were current cannot be proven, since their records lack the acknowledgement's time.

**Test.** `CheckerClockErrorTest` applies both checks to one correct history.
