# Promises that fixes had narrowed

Some fixes after 0.3.0 changed a promise's wording to fit the code. A model compared the docs with that release's, and decided each case by one rule: the product keeps the promise again, unless that loses data or gives a wrong answer.
In that case the docs state the promise as before, and the gap is a [known issue](../docs/known-issues.md) with an expected failure.

| Promise of 0.3.0 | Narrowed by | Decision |
|---|---|---|
| `cluster_state` is `fail` while a shard is ready nowhere | 1462 | Kept again: [2400](bug-2400-cluster-state-hides-isolated-voters.md) |
| `DBSIZE` counts the node's shard | 394 | Kept again: [2401](bug-2401-shard-name-changes-dbsize.md) |
| A `DEL` takes as long as any write, and its count comes from a separate read | 1723 | Kept again: [the fix is undone](bug-1723-concurrent-deletes-both-count.md#the-fix-that-was-undone), since an exact count needs an update's round trips |
| A backlog in the Java client gives `BUSY` within half of a deadline | 1901 | Kept again: [2480](bug-2480-late-busy-behind-a-full-link.md) |
| `IFVERSION` applies only at that version | 1661 | Kept again: [2402](bug-2402-ifversion-accepts-an-earlier-version.md) |
| A read with `FALLBACK` gets the local row | 1549 | Kept again, apart from a gap: [2403](bug-2403-grouped-read-ignores-fallback.md) |
| After `CONFLICT`, nothing was done | 1503 | [Wording restored](#conflict) |
| A restart after a crash needs one peer | 584 | [Gap](#a-restart-beside-a-paused-peer) |
| `FORCERECOVERY` needs W-1 peers | 581 | [Gap](#forced-recovery-beside-silent-shards) |
| One wrong wall clock of three changes no expiry | 1302 | [Gap](#one-wrong-wall-clock) |
| A read at a deadline waits a few milliseconds | 1302, 2021 | [Gap](#reads-at-a-deadline) |
| A changes cursor survives lost disks and replacements | 1641 | [Gap](#changes-cursors) |
| With an invalid file, a node keeps all previous secrets and users | 1738 | [Gap](#invalid-secret-files) |
| An interrupted import starts at the first row only in the listed cases | 2047 | Kept again: [it stops](bug-2047-import-starts-over-after-erasure.md#a-rerun-on-another-machine) |
| An import stops after a loss in a removed shard | 2046 | Kept again: [it stops at any level](bug-2046-import-misses-loss-in-removed-shard.md#below-feature-level-3) |
| A backfill loses to a restore | 2040 | Kept again by a refusal; a [gap](bug-2040-tools-after-an-erasure.md#what-stays) before finalization |
| A backfill loses to every delete | 1506 | [Gap](bug-1682-backfill-confirms-a-lost-row.md#what-stays) before finalization |
| A rerun keeps later writes | 721 | [Gap](import-after-an-unseen-end.md) after an end that the operator did not see |

Each proof below names two runs that give a node the same input. The promise demands one action in the first run, and that action is wrong in the second.

## `CONFLICT`

The docs had come to say only that the value is unchanged, since a failed update raises the key's version while a voter is down. But 0.3.0 already said that a version can rise after a failed update. No code changed.

## A restart beside a paused peer

Voter b is down, and c restarts after a crash. Voter a has a gap of over 5 s in its clocks, and has heard no peer since.

1. a was paused. c should serve with a alone.
2. a was snapshotted, ran on, committed a write with b while c was down, and was restored by a hypervisor that advanced its clocks. If c serves, that write is lost.

a's memory and disk are equal in both, and so are c's. The second run has one old disk, for which 0.3.0 promises that both peers are needed. So the two halves of that promise conflict, and c waits.
The test is `RestoredSnapshotTest.knownIssueRestartAfterACrashWaitsBesideAPeerThatPausedAlone`. The wait after a step of a wall clock (1747) lies within the promise.

## Forced recovery beside silent shards

Voter a has lost its disk, c is down, b has no move in its topology, and the other shards are silent.

1. No slot has moved. The command should work.
2. b was down while a and c handed slots to another shard. If the shard serves, it returns old rows of those slots, and acknowledges writes that it deletes once it learns of the move.

The second outcome exceeds the loss that the command may cause, which is the writes that b never received. Only another shard can tell the runs apart, so the command asks, or takes `IGNOREMOVES`.
`MissedMoveTest` has the first run as `knownIssueForcedRecoveryNeedsAnotherShard`, and the second as `forcedRecoveryLearnsOfAMissedMoveBeforeTheSourceServes`.

## One wrong wall clock

Voters a and b start without c, and a's wall clock is 4 s ahead of b's. Only a's has passed a key's deadline.

1. a's clock is wrong. A read should return the value.
2. b's clock is wrong. The read should find the key missing.

Release 0.3.0 chose one clock, and so deleted keys early or returned them late in one of the runs. The read now waits, and a new TTL counts from the later clock, so that no lock ends early.
The test is `ExpiryInstantTest.knownIssueOneWrongClockFailsAReadAfterTwoVotersStartTogether`. Two further breaches of this promise were found: [2404](bug-2404-slightly-wrong-clock-moves-expiry.md) is fixed, and [2405](bug-2405-two-voters-follow-a-lagging-clock.md) is open.

## Reads at a deadline

The case above is one gap. The other is [bug 2021](bug-2021-read-replica-waits-at-a-deadline.md): a far read replica waits for a voter's packet from the time of the deadline. That file has the reasons and the test.

## Changes cursors

Voter a has lost its disk, c is given up, and the shard recovers from b.

1. b has every write. A cursor should survive.
2. a and c had created a key that b never received, and the feed has returned it. No tombstone will follow, so a reader that goes on keeps that key for good.

The feed also promises that there is no silent gap, and b has the same rows in both runs. The cursor's clock is no witness, since a page has current rows from after it. So the cursor expires.
The same holds if c is present but has rebooted, since its disk may then be old. The test is `LostWritesTest.knownIssueChangesCursorExpiresAtARecoveryThatLosesNoWrite` in the server.

## Invalid secret files

One file is invalid, and a password in another is overwritten.

1. An operator is in the middle of a change. The node should keep everything.
2. The password has leaked. The docs promise that overwriting it locks its holder out at once.

A node that keeps the password accepts the holder's reads and writes, while one that applies the change refuses a client until it has the new password. Only the second can be undone, so the change applies.
The test is `PartialReloadTest.knownIssueValidFileAppliesBesideAnInvalidOne`.
