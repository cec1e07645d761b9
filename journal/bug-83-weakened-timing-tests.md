# Bug 83: three weakened tests

A model's review of the test history found them.

- **`SlotMoveTest`** left batches out of its limit of 1 s. With them, three of nine cases failed: batches succeeded after 1,017 to 1,029 ms. The simulated transport loses 2% of batches and delays 2% on intact links,
  which is a second fault beside the one under test. Each case now runs twice. The unchanged run also requires every batch to succeed. The second has no injected batch faults, and applies the limit to batches too. Both pass.
  A batch that meets a handoff, a node fault and a loss of its rows can still take just over 1 s.
- **`TrafficScenarioTest`** has its warm-up of 25 s again, and passes. The fix of bug 34 had split the test, and moved its limit on write latency to traffic at a lower confidence.
- **`BulkCeilingTest` is not restored.** Its two deleted cases called `BulkRate`, which `BulkPacer` and the links' pacers replaced. One required 90% use of a bottleneck without reads. In `MemoryShard`, during seconds 12 to 15, bulk writes of 4 KiB reached
  99% of the rate of saturating ordinary writes at 16 packets per millisecond, and 84% at 32. So that speed limit is probably missed. The other case, the immediate cut of the rate at a queue beside reads, has no direct test.
