# Storage leads

Suspicions without a script, and what became of them.

| Lead | Result |
| --- | --- |
| `marker_directory` is unusable for one start | [Confirmed and fixed](bug-106-unusable-marker.md) |
| An old directory returns with its old marker | Not fixable locally: all local state equals that of a plain restart. It stays a documented rule. |
| Two old disks across a purge at W >= 3 | Read only. `VotePublisher.mayBeBehindAPurge` and `PurgeState.acceptsRowsOf` cover it; nothing found. |
| A failed `MANIFEST` flush during an ingestion | Read only. No clock is raised before the ingestion returns; a later loss of the record [breaks the token](bug-11-unlogged-rows-lost.md). |
| `members.json` is written into another cluster's directory | Confirmed and fixed: `NodeReplacementTest.membersAreNotStoredInAForeignDirectory` |
| The old release on purged data | [Confirmed and fixed](bug-113-rollback.md) |
| A lost manifest in another locale | The check no longer reads RocksDB's message. Not run in another locale. |
| `outdated/` leaves no room for a rebuild | It is [deleted when a snapshot does not fit](bug-45-log-pins.md). `*.damaged` is left to the operator. |
| A purge loads 256 large values | [Fixed](bug-47-stalled-disk-heap.md) |
| The log has no limit while a donor's TCP port is unreachable | [Confirmed and fixed](bug-45-log-pins.md). An entry that stays pending, as in a stalled handoff, still keeps the log from its segment on. |
