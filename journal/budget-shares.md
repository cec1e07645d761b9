# Shares of the error budget at any number of shards

## The problem

Each voter had floor(B / voters) of a window's budget B = 100,000 x (1-p). At p = 0.999 that is 0 from 34 shards on, and at 17 shards it left 49 of 100 unused.

## The rule

The remainder is handed out. Shard s of S gets ceil((B - r) / S), where r = S - 1 - s, and its voters divide that in the same way, beginning with a region that rotates with s.
With fewer units than voters, B voters have a share of 1 and the others wait for watermarks.

## Why the bound stays hard

1. The sum of ceil((B - r) / n) over r = 0 to n-1 is exactly B (Hermite's identity). Applied twice, the voters' shares sum to B.
2. A voter's unverified and stale estimates never exceed its share, and a stale one counts until the voter itself has given 200,000 further answers. That is unchanged from [error-budget.md](error-budget.md).
   So a window holds at most one share of each voter's stale reads, and at most B in all.
3. A share never falls when B rises. So among mixed confidences, the stale reads that asked for p or more still fit each voter's share at p.
4. A share never rises when S does: the numerator falls and the denominator grows. Every other way to gain a share, which is to be added, to restart, or to see shards removed, starts with the share spent.
5. A share is at least the old floor(B / voters), so voters of release 0.2.0 stay within theirs during an upgrade.

No step uses a clock or a message. `ClusterBudgetTest` checks 1 for up to 1,000 shards, 3 and 4 as properties, and the windows of a cluster of 30 to 130 shards in which every estimate is stale, through restarts and reshards.

## Why the shares do not rotate

- **Rotation gains no estimate.** The cluster can have B estimates unverified at once, whoever holds them. Rotation changes only which shards answer sooner, and a page's keys fall on all shards.
  It would lose some: a voter must give 200,000 answers in its turn before the previous holder's stale reads have left the window.
- **By the clock, it would weaken the bound.** Turns must not overlap, but the timing assumption says nothing of clocks in different shards, and bug 344 has shards 60 s apart.
- **Without clocks or messages it is impossible.** If more than B voters can each estimate, a schedule exists in which all do so at once, and one burst of writes makes them all stale.
- **Leases between shards** would be safe, at the price of a new protocol among all nodes, and by the first point for nothing. Not built.

What could gain is moving shares to the region that has the gaps: up to three times the estimates there. It needs a handoff among a shard's voters, and was not built.
