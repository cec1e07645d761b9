# Bug 181: each purge restarted a read without a token

**Found by** the simulation, once its clients sent such reads: three of the first 500 seeds missed the availability limit. It came with [bug 35's fix](bug-35-reads-without-token.md), and was never released.

**Cause.** The read waited for its hold between copying its row and accepting it. A purge bound or a move's step that arrived meanwhile made it start again. With purges more frequent than the hold, reads of a key that kept being deleted got `DEADLINE`.

**Fix.** The read accepts its row first, and then waits.

**Test.** `ScriptedFaultTest.purgesDuringItsHoldDoNotRestartAReadWithoutAToken`. Without the fix, 569 of 1,937 requests fail.

**Cost.** None, by reasoning.
