# Bug 83: three weakened tests

A model's review of the test history found them.

- **`SlotMoveTest`** left batches out of its limit of 1 s. With them, three of nine cases failed: batches succeeded after 1,017 to 1,029 ms. The simulated transport loses 2% of batches and delays 2% on intact links,
  which is a second fault beside the one under test. Each case now runs twice. The unchanged run also requires every batch to succeed. The second has no injected batch faults, and applies the limit to batches too. Both pass.
  A batch that meets a handoff, a node fault and a loss of its rows can still take just over 1 s.
- **`TrafficScenarioTest`** has its warm-up of 25 s again, and passes. The fix of bug 34 had split the test, and moved its limit on write latency to traffic at a lower confidence.
  Its case of sudden followers once needed 5% of the stale budget spent in seed 1, and later in any of three seeds. That lower limit only shows that the scenario bites. Seeds 1 to 3 give 9, 11 and 6 stale reads against 5,
  and each change of the protocol draws them anew. It now applies to the median, and all three must keep the bound.
- **`BulkCeilingTest`** lost two cases with `BulkRate`, which `BulkPacer` and the links' pacers replaced. `BulkRateTest` has both again, on three real replicas in place of a model of the queue.
  The cut of the rate at a queue beside reads passes.

**Fixed later: bulk writes did not fill a fast bottleneck.** The other case requires 90% of its capacity without reads. Single bulk writes of 4 KiB reach 106% of the rate of ordinary writes at 16 packets per millisecond, and 50% at 32, or 52% over 90 s.
That is about their floor of 16 MB/s. The former case of 150 MB/s lies above `BulkPacer`'s cap of 80. No request fails. The test is `BulkRateTest.fillsAFasterBottleneckWithoutReads`.
Bulk writes get a third of the link's rate, and a queue cuts that rate back to about the capacity. With two thirds while there are no reads, they reached 98, 104 and 102% at 16, 32 and 64 packets per millisecond.
That change came with the [pacing of ordinary writes](write-pacing.md).

**`ReadReplicaTest`'s median.** With impaired read replicas, the median write must take under 90 ms. Over 20 seeds it was 90.0 ms on average, so each change of the protocol decided the test by chance.
The far read replica asks for 51 ms under this load, and the coordinator added 35 for the relay and a whole batch interval. While every voter is reachable it now adds half an interval, the mean wait, and ten seeds take 87.6 to 89.6 ms.
The limit applies to each seed again. Reads in the flash sales were no slower. Beside a dead voter the change cut leases below 5 ms, so the whole interval stays there.
Limiting a read replica's queueing allowance to 15 ms instead of 20 changed nothing, and was undone.
