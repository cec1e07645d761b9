# `FALLBACK`

## Where the second attempt runs

| Option | Result |
|---|---|
| The sender reads with `DEADLINE ms`, and again at confidence 0 | Works with 0.2.0 nodes, but doubles the requests of a region for the whole cut, and each waits 5 ms. |
| **The node runs both attempts** | Chosen. One request, and the seeds cover it. It needs feature level 2, since a 0.2.0 node refuses the option. |

The first attempt has its own timer on the I/O thread. The ordinary timeout comes from the replica thread, through a scan of all waiting reads, which may take 65 ms behind default reads.

After 0.5 s of gap the wait is skipped if it is shorter than the round trip, since a proof then needs at least that. Such reads take the path without allocation, as proven ones do. Skipping it whenever the node is isolated was rejected: `FALLBACK 3000` should outlast a cut of one second.

In the first version, a read that a read replica referred to its voter waited twice, and took 10.1 to 10.9 ms on virtual time. Each attempt now carries the rest of the time.

## Routing

A node that is cut off or catching up reports `DEGRADED`, and senders then prefer another region. A read whose `FALLBACK` is shorter than the round trip to that region stays at a degraded local copy instead.
