# Bug 650: a read got `BUSY` from an idle node after the client's suspend

**Found by** the first seeds with the real Java client. It is a remainder of [bug 137](bug-137-reads-fail-after-client-suspend.md).

**How it showed.** Several seconds after the last fault, the first read on an idle connection got `BUSY the request waited for over half its deadline` at once.

**Cause.** The node takes the time that the client's clock has lost for queueing, as far as the probes allow. An idle connection has one probe a second, which allows a second. Bug 137's fix covered
only the error for a whole deadline. For half of one, the client only sent a probe, and failed the call unless its hedge budget had a token.

**Fix.** The client treats both errors as `UNAVAILABLE` if they arrive in the first half of the deadline, when neither can be true. The request then fails over. A real queue still gives `BUSY`.

**Test.** The `BUSY` case of `FailoverTest.readFailsOverIfANodeTakesAStopOfTheClientsClockForQueueing` fails without the fix.
