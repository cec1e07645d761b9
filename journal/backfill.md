# Backfill beside live writes

**Problem.** In a trial migration, an import of older rows overwrote a newer `SET` and revived a deleted key. A backfilled row must lose to every
live write, races included.

| Option | Verdict |
| --- | --- |
| Read each key, and write it only if it was never written | A live write between the read and the write loses. Without a leader, the check cannot be atomic. |
| One fixed low version, such as 1 | Two backfills of a key would have one version and two values, and votes are keyed by version. |
| The time at which the migration began | Loses to later writes, but beats earlier ones. |
| A second version in each entry: one for votes, one for the row | Changes the log, the packets and the stored rows. Catch-up and quorum reads pass rows on with one version. |
| **The ordinary stamp less a constant** | Chosen. |

The constant is September 2020, and no hybrid clock starts below it, even on a host whose wall clock says 1970. The version is still unique and names
its coordinator, and the stamp can be computed back from it. No format changes: the highest version wins as before. It holds until the stamp
reaches twice the constant, in 2071.

A version had two meanings, which now differ. As an id and as the order of rows it stays a version. As a time it is `Versions.getStamp`: in the
lowest pending entry (which bounds `visibleThrough`), a session's wait for pending entries, the hold that orders writes, an entry's age, `AFTER` and
`BEFORE`, the estimator's write history, and drift repair's settling time.

In one run on 12 vCPUs with data in tmpfs, 2 million rows of 100 bytes were backfilled at 277,000 rows/s, compared at 105,000 and deleted at 365,000.

The simulation draws backfills for all keys, and almost only backfills for every fourth, since one live write would hide every later mistake on its key.

The node cannot say whether a row lost, since it does not read before it writes. `import --compare-only` shows it.

## What purging and slot moves must do

- **Purging.** A purged tombstone no longer beats a backfill; see [tombstone-purge.md](tombstone-purge.md#backfills).
- **Moves.** Backfilled rows move with their versions. The destination's clock passes the source's, so later backfills still win. They are unique only
  within a shard, like all versions. A snapshot's highest version says nothing about the stamps of backfilled rows; use the donor's clock.
