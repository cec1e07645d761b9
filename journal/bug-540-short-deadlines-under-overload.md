# Bug 540: writes with a short deadline time out under overload

**Found by** `WriteOverloadTest`, when [due times](due-times.md) were added. **Open.**

**How it shows.** With ten times the saturating load and a deadline of 300 ms, 4,987 writes got `UNKNOWN` beside 51,351 successes. The test allows 1%. With 400 ms, it was 20,986 beside 38,318.

**Cause.** Writes are admitted in bursts that queue for over 100 ms in the peers' sockets. The votes of all N used to end such a write just in time. It now also waits for the base hold of the late vote, about 50 ms.
