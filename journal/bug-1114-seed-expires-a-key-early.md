# Bugs 1114 and 1115: two failing seeds

At bf892745, 2 of the 1,800 seeds from 41000000 on failed.

## 1114, seed 41000006: the check was wrong

A read returned a key as missing 266 ms before its deadline, by the deadline clocks. The first guess was [bug 1151](bug-1151-unmeasured-links-shift-expiry.md), but the shard has one voter.
Its wall clock lagged by 1.4 s, was right for 1.9 ms between two faults, and then stepped back by 42 s. In that gap the deadline had passed, and the sweeper rightly deleted the key.
`ExpiryCheck` sampled the deadline clocks only at requests and replies, and none fell into the gap. It now also accepts a deadline that a majority of the simulated wall clocks has reached.

### An independent bound

The check compared replies only with the product's own deadline clocks, so it could not see a wrong one. `MajorityWallTime` adds bounds from the simulated machines alone:
the true time, plus the highest or lowest skew that the median voter has had so far, with 30 ms of tolerance. Both comparisons must pass.

The first version failed 9 of 220 seeds with expiring keys, and the second 1 of 622:

| Seeds | Cause | The bound now |
|---|---|---|
| 8 | Two or four voters whose clocks split evenly, or a stopped clock | Takes either middle clock. Allows late expiry after a stop, as [bug 10](bug-10-stopped-clock-without-clock-option.md) does. |
| 42000229 | [Bug 1301](bug-1301-clock-step-expires-final-rows-early.md) | Allows an early *final* deadline in runs with restarts, moves or stops. |
| 42001205 | [Bug 1302](bug-1302-restart-follows-one-wrong-clock.md) | Takes the extreme clock instead of the median in runs with restarts. |

The eight were classified by their settings, not traced.
`ExpirySessionTest` then failed by 2 ms, with skewed wall clocks on a link of 6 and 80 ms. No node can know the time there, so the bounds apply only within the timing assumption.

Four more seeds failed among those from 50000000 on. Two were outside that assumption, and the others were mistakes of the check too:

- **50006157.** A voter's wall clock lagged by 42 ms, and its deadline clock followed. The median voter was 108 ms away, so that link was probably not measured. With skewed wall clocks, the tolerance now includes the longest one-way delay.
- **50010539.** A write got `UNKNOWN`, and a tombstone passed over it. It committed a second later, below a plain write that had replaced the tombstone, and no read returned it.
  The check took it for the key's last value. It now skips such a write, unless a read returned it or it was acknowledged before the observation.

## 1115, seed 41000291: the product was wrong

An import was killed, and its rerun read the checkpoint 0.4 s later. After the wait of 20 s the checkpoint differed, and the rerun stopped with "another run of this input is in progress".
No other run existed, so the killed run's last checkpoint had committed in between. Nothing was lost, but a supervisor that restarts the tool at once got a false error.

One change of the checkpoint cannot tell a killed run from a live one. Only a live one changes it again.
So the rerun adopts the new checkpoint and waits a second time. It stops at a second change, and at once if the job was deleted or restarted.
Reading the checkpoint only after a wait would cost every rerun 10 s more, or halve the time in which it notices a live run. Not built.

The cost: refusing a second live run takes 40 s instead of 20. `ImportJobTest` has the four cases.

A lead, by reasoning: a rerun does not wait if the stored checkpoint has no attempts in flight. The killed run's late checkpoint could then replace one of the rerun's, which matters only if that is killed too before its next.
