# Bug 67: a node without connections skipped `drain_delay_ms`

Found by the model tester for the gate and clocks.

**Symptom.** After SIGTERM, a node that had no open connection closed its port at once, while a load balancer could still send it new ones.

**Cause.** `Node.closeAfterDelay` took "no connection now" for "no client".

**Fix.** The delay is skipped only if the client port has not been opened yet.

**Test.** `NodeFaultTest.drainDelayAppliesWithoutAnOpenConnection`.

**Cost.** By reasoning, an unused node stops 1.5 s later, or 2.5 s with a second copy in its region.
