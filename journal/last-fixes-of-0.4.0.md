# The last fixes of 0.4.0

What was fixed, found and left after `12465286`. Each bug has its own file, and [the known issues](../docs/known-issues.md) list what stays of it. All testers were models.

## Older bugs

| State | Bugs |
| --- | --- |
| Fixed | 2046, 1725, 1742, the remainder of 1911 |
| Fixed in part | 1549, 1751, 1722, 2040, 2043, 2047 |
| Open again, since their fixes broke a promise | 1723, whose undoing removed 2061; 1661 |
| Removed from the list without a fix | 1806 came from the simulation's injected faults. Scripted attempts showed neither 1741 nor the late expiry of 1384. |
| Tried and undone | Pausing the Java client's hedges for 1901 |

Earlier fixes had narrowed promises. [Each is decided](narrowed-promises.md): the product keeps it again, or the docs state it as before and the gap is a known issue.

**No new attempt,** among losses and wrong answers: the remainders of 6, 380, 394, 401, 581, 584, 585, 721, 722, 724, 903, 1303, 1506, 1521, 1522, 1721, 1724, 2044 and 2063.
Most rows about failed requests and latency got an expected failure, and no attempt either.

## What was found

Three testers searched for 50 to 55 minutes, and found 14 bugs. Three more attacked the fixes, and found 9. The developers found or traced 14.

| State | Bugs |
| --- | --- |
| Fixed | 2300, 2301, 2320, 2340, 2341, 2343 to 2345, 2347, 2362, 2371, 2400 to 2402, 2404, 2420 to 2424, 2440, 2480 |
| Avoided by a documented setting of the stock client | 2321, 2323 |
| Fixed in part | 2322, 2342, 2346, 2363, 2370, 2403 |
| Open | 2360, 2361, 2372, 2380, 2381, 2405, 2500 |

Three of the open ones are costs of fixes for wrong answers or lost rows, and 0.3.0 has none of them:

- [2372](bug-2372-one-lost-disk-stops-imports.md): after one lost disk beside a reboot, imports and backfills need the operator's confirmation.
- [2380 and 2381](bug-1661-rewrites-starve-compare-and-set.md): beside a dead voter, polls make `IFVERSION` need many attempts, and at long round trips some polls get `UNKNOWN`.

The fixes of 2300, 2301, 2340 to 2343, 2345, 2363, 2371, 2400, 2401, 2421, 2424, 2440 and 2480 were at most read by a tester.

## The promise check

`read-replicas` ran once with seed 1 at `661eb71d`, on 12 cores of its own while the other 20 were busy. Its 9.9 million reads and 1.4 million writes had no wrong answer and no lost write.

**It missed availability.** In the phase that removes and adds a read replica, the shard collapsed for 462 s: 97% of the writes and 43% of the raw reads failed, and the voters kept catching up from each other. It then recovered by itself.
Two earlier phases had 97 to 99% of their writes succeed, against the required 99.

The clients of that phase were stalled 857 times, and other measurements on the machine had up to 18% steal time in that half hour. So the trigger was probably a lack of CPU time, as in [1900](bug-1900-stall-collapses-a-shard.md).
The phase was repeated alone at `3c1822ef`, with almost no steal time: it took 53 s, and no request failed. That run lacked the rows of the earlier phases, so it does not rule out a cause in the product.

`replacement` and `bulk` did not run, for lack of time.

## Other checks

- A model that wrote none of the fixes recorded 688,000 reads and 68,000 writes on the final product code, under kills, pauses, cuts, old and erased disks, clock steps and reshards. It found no lost write and no wrong answer, and did not judge availability. Its checker caught all 10 planted violations.
- Of the 28 scripts for bugs 1501 to 1524 and 1560 to 1585, 26 passed at `46c80a40`. Those of 1506 and 1523 stopped in their set-up, as they have since their fixes.
- `./currant demo` kept every promise at `3c1822ef`, with a read p99 of 1.45 ms.
- `./currant simulate` exits with 0 at `54b6320b`. [The new seeds](bug-1384-open-seeds.md#the-last-runs) are far fewer than the 20,000 that were planned.
- The [sale](sale-latency-and-steal-time.md) and the [checkout](results-0.4.0.md) are as fast as in 0.3.0. The sale misses 10 ms in both builds when the host withholds cores.
- `./currant test` [failed on 2 cores](bug-2500-end-to-end-tests-on-two-cores.md) at `12465286`.
- [The review of the changed tests](test-change-review.md) names six weaker checks.

**Not run:** full size, `overload.yaml`, the planted bugs, and five runs of the CI in a row.
