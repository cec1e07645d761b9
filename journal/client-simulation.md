# The real Java client in the simulation

## The problem

Seeds ran only the client's cache classes, inside two substitutes: `CachingClient` and `AbandoningClient`. Its routing, write order, topology refresh and bulk writer had only scripted tests.

## The design

The package `javaclient` implements the client's [platform](client-platform.md) on simulated threads, clocks and TCP, and runs one application per region against the real server.

- **Scenarios.** 55% are ordinary runs with servers, and some of those have a single outage, which must fail no read. The others take a focused server scenario, or the settings and clock faults of a run without servers.
- **Faults of the client.** Pauses, suspends, slews, restarts, stalls of either direction, and a reset after which the stalled requests still arrive. A burst of writes follows each at once; random arrivals would rarely meet a fault before the client has noticed it.
- **Checks.** The history checker, plus the order of the committed versions. The latter also covers cancelled writes and bulk rows, whose versions no caller learns.
- **Cost.** About one core-second and 4,000 calls per run, so only every fourth seed has one.

The seeds found bugs [650](bug-650-busy-after-client-suspend.md) and [651](bug-651-slewed-client-reports-unknown-early.md).

## Checks that were wrong at first

- "No write fails while there is no fault" does not hold beside bulk writes. A lost bulk request blocks its keys for 10 s, or for 20 s during a move, and writes that alternate between the two queues go one at a time. The check exempts writes that overlap a bulk write of their client.
- The limit of 400 ms for a read during an outage also caught the cluster's start, and a page of changes that took 546 ms beside a frozen voter. It now covers neither. The cause of that page's delay was not examined.
- In one otherwise idle cluster a single bulk row took 2 s. That was not examined either.

## Planted bugs

A throwaway driver applied each substitution and ran only these runs, from seed 0.

Of 13 new bugs in the client and the shared router, 10 were caught at afe16ca3, nine of them within 30 seeds. Two survived 120 seeds: caching a forwarded row, and caching another node's row under the local lease.
The third, a write that overtakes one at the slot's former owner, met only an unrelated timeout of the harness, and was not run again.

## Why the substitutes stay

At 46446610, 100 seeds with the real client caught 12 of 17 planted bugs in leases, the cache and abandoned writes. These survived:

- `fill-below-a-recent-version`
- `version-forgotten-before-the-token-covers-it`
- `lease-renews-nil-across-a-purge`
- `move-leases-outlive-the-release`
- `write-stamped-below-an-abandoned-one`

100 seeds are few, and the substitutes were not run on the same budget. So this shows only that a deletion is not yet known to lose nothing. By reading, the substitutes reach these bugs more often because they look a key up without filling it, and send to any node at random.
21 recorded scenarios and three scripted tests also use them, and only they combine caches with clock faults during slot moves.

At 992b5d7d, `write-stamped-below-an-abandoned-one` also survived 900 runs with servers, 300 of them with the real client.

To delete them, first make these runs catch the five bugs, and let `ServerCluster` take any scenario of the replicas. It cannot yet number read replicas freely, or start the moves at epoch 1.
