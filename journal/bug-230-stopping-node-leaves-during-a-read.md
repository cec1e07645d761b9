# Bug 230: a stopping node closed while a client was still moving away

**Found by** `stockClientsReadThroughRollingRestart` on two cores. redis-py failed five of its six keys once a0 had stopped. The sixth had been redirected, and a later read of it took 0.7 s.

**Cause.** A stopping node closed after 1 s without a read. redis-py moves one slot per redirect, and sends nothing while it connects to the other copy and reads there.
That read alone may take its deadline of 1 s. This is inferred from the keys and from the log, in which the node closed about 3 s after `SIGTERM`, of at most 7.5.

**Fix.** The node waits for 2 s without a read. The limit of 6 s is unchanged.

**Test.** `ClientRedirectorTest.waitsForClientWhoseRedirectedReadLastsForItsDeadline`, which fails with the wait of 1 s.

**Cost.** By reasoning, a node with another copy in its region takes up to 1 s longer to stop.
