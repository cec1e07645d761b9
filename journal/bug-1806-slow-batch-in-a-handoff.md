# Bug 1806: batched writes took over a second in a handoff

**Found by** `SlotMoveTest.flashSaleOnAMovingSlotDelaysNoReadAndFailsNoWrite`, when [another change](first-fixes-of-0.4.0.md#tests-that-depend-on-their-course) gave its seed a new course. **It was a mistake of the test.**

**How it showed.** In a flash sale on a moving slot, eight batched writes from the far region took 1,002 to 1,042 ms, against the test's limit of 1,000. All succeeded.

**Cause.** By default, the simulation loses or delays the rows of some batches on intact links. Such a batch waits for its staging until a timeout, which adds to the handoff. The other tests of that class already allow for it.

| Injected batch faults | Slowest call, in each of 15 run seeds |
|---|---|
| On | 900 to 1,005 ms, from any region |
| Off | 627 to 762 ms |

**Wrong guess.** The far region's round trips seemed to be the cause, and the test exempted its batches without a limit.

**Test.** It now runs twice. Without those faults, no call may take a second. With them, a batch may take up to 1.1 s.
