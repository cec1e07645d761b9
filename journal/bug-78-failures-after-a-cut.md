# Bug 78: requests fail when a link heals

**Found by** the project's own runs. **How it showed.** After a cut of 10 s on busy cores, 267 writes got `UNKNOWN` and 138 reads `DEADLINE`.
It repeats on idle cores if the backlog lasts: with 1,500 writes/s of 600 bytes and healed links of 50 Mbit/s, all 111 writes at the healed node in the first 1.1 s got `UNKNOWN`.

**Cause.** The node reported `READY` at the first packet, and coordinated writes whose votes waited behind the backlog. `PauseRecovery` handled that state only after a pause of its own thread.
A node that lagged in overload, or that no peer heard, stayed ready for the same reason.

**Fix.** A serving node whose streams lag by over 0.5 s is treated as after a pause. It forwards writes, and reports `DEGRADED`, so the Java client prefers another replica. In the same run, none of 1,200 writes failed, and the slowest took 481 ms.

**Not changed.** A read that still reaches such a node is answered there by quorum. None failed in these runs, but on starved cores it can miss its deadline. Forwarding it was rejected: a later read without a token could then go backwards at the same node.

**Tests.** `AvailabilityTest.replicaReportsItsBacklogAfterACut` and `replicaThatNoPeerHearsIsNotReady`.

**Cost.** The fear was that this [spreads an overload](overload.md#what-remains). In one pair of runs, the worst goodput was 75.6% of the peak before and 76.2% after.
