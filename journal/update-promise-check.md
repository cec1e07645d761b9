# Updates and expiry in the promise check

## Problem

Promise 7 and expiry were checked under faults only in the simulation, and once by a model tester's script. No recorded check ran them on real processes beside moves, purges and wiped disks.

## Design

`update_load.py` runs in every scenario that starts finalized. Its keys are its own, because the other checks assume that a key's value names one write, and that a version belongs to one value.
The checks use no version, so they also hold for a stock client.

| Keys | Check |
|---|---|
| Counters | Each increment returns its own value. No value is below one that was returned earlier, or above the number of increments that may have applied. |
| Registers | Unique values link each `GETSET` to its predecessor. A history is linearizable if each such chain is in order, and no two chains must interleave. |
| Expiring keys | Only conditional updates follow the creation, so a key that was missing must stay missing. It must exist until its acknowledged deadline, and not after its last possible one, within 25 ms. |

A search over all orders is exponential, and the tester's comparison of every pair of chains is quadratic. Sorting the chains by their first reply takes n log n.
The self-test compares that check with the exhaustive search on 3,000 random histories.

## Evidence that it can fail

Two planted bugs were caught in 6 s without a fault: a sequencer that uses an older base gave 66 violations of counters and 54 of registers, and an expiry that is 80 ms late gave 30.

## First run

`moves-purge` ran at feff34fa with three of its phases: a killed source voter, an erased destination voter and a freeze. It had three cores on a busy machine, instead of 12 idle ones.
All checks of answers passed, on 55,418 updates and writes of these keys and 66,481 reads; 1,400 of the former got `UNKNOWN`. **Availability and deadlines failed**, even without a fault, so the run says nothing about them.

Beside it, seed 30951304 failed `AVAILABILITY`, on a build between 875d6d2a and feff34fa. Eight of 261 requests to a healthy quorum failed, the first an update that the sequencer did not stamp in time.
Slots were moving, and flushes were throttled by up to 490 ms. The guess is that the sequencer's role leaves a slow disk too late; that was not confirmed.

## Not checked

- The availability of updates is printed, but has no limit.
- A write with `UNKNOWN` may take effect at any later time here, so [bug 950](bug-950-late-update-replaces-later-write.md) would pass.
- The Java client sends no updates. Feeds and exports leave these keys out. `SEQUENCE` and `MIN` are not sent.
