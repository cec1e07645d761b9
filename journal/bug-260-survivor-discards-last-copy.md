# Bug 260: an excluded voter discarded the last copy of its shard

**Found by** the model tester of slot moves.

**How it showed.** A voter was down during two `FORCERECOVERY` commands. Its peers were then lost, and replaced with `--force`. It moved its rows to `*.damaged`, and was rebuilt from the empty voters: 1,000 of 1,000 `QUORUM` reads said missing.

**Cause.** Any voter that sent a [`LossRecord`](bug-105-returned-voter.md) could make an excluded one discard its disk. But an empty voter also relays records: from a read replica, as here, or from a donor that is lost before the catch-up ends.

**Fix.** Each packet says whether its sender lacks the entries that the record kept. An excluded voter drops such packets until one of two things happens:

- A voter that has those entries sends the record. The excluded one is rebuilt, as before.
- Within 500 ms, every asked voter reports that it lacks them, and every other excluded one is heard. No voter's `visibleThrough` has then passed a lost entry, so it adopts the record, keeps its disk, and the others catch up from it.

**Rejected.** Ignoring the records of read replicas leaves the lost donor. Keeping the disk at the first such packet brings bug 105 back while the donor is only cut off.

**Purges.** An empty voter can also relay a purge to an old disk. On real processes, the old rows stayed in `outdated/`, and the shard refused reads, also after `FORCERECOVERY`. The runbook covers that case, so it is unchanged.

This fix left [bug 265](bug-265-donors-lost-during-rebuild.md).

**Tests.** The first three of `ExcludedSurvivorTest`.

**Cost** (reasoned). An excluded voter and one that lacks the kept entries form no quorum, even with `FORCERECOVERY`, until the third returns or is replaced.
