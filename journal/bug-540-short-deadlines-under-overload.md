# Bug 540: writes with a short deadline time out under overload

**Found by** `WriteOverloadTest`, when [due times](due-times.md) were added. **Fixed.**

**How it shows.** With ten times the saturating load and a deadline of 300 ms, 4,987 writes got `UNKNOWN` beside 51,351 successes. The test allows 1%. With 400 ms, it was 20,986 beside 38,318.

**Cause.** Writes are admitted in bursts that queue for over 100 ms in the peers' sockets. The votes of all N used to end such a write just in time. It now also waits for the base hold of the late vote, about 50 ms.

The bursts last because `Pacer` lowers a link's rate only for a queue that has stood for 100 ms. With short deadlines, admission refuses writes as soon as the queue shows, so the queue drains first and the rate stays four times too high.

| Attempt | `UNKNOWN` at 300 ms |
| --- | --- |
| Count 40 bytes per record instead of 32 | 16,045 |
| That, and deduct half or all of the hold from a write's time | 14,773 |
| That, and refuse late writes for a while after any congestion | 44,523 |
| **A refusal lowers the rate of each link whose queue takes an eighth of the write's deadline** | 0, and 0 at 400 ms |

With the default deadline, such a queue is 125 ms long, and already counts as standing.

**Test.** `WriteOverloadTest.excessWritesAreRefusedAndGoodputStays`.
