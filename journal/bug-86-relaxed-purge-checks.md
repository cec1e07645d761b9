# Bug 86: the checkers excused too much around a purge

A model's review of the test history found these exemptions. Only checkers changed.

| checker | before | now | test |
| --- | --- | --- | --- |
| `PurgedKeyCheck` | One `UNKNOWN` delete at any time excused a lost row. | The delete must be sent before the read's reply. Where version order is promised, it must not have ended before the value was sent. | `HistoryCheckerTest` |
| The simulation's `Clients` | Any `ERR` of a backfill in a purging seed was exempt. | Only the documented refusal, and only if a voter's disk shows a purge of that shard or an earlier owner | Seeds 0 to 1,499 pass. |
| `check_abandoned_writes` | Any acknowledged delete of the key excused a read of the bound. | The highest known version up to the bound must be a delete. | `test_purge_checks.py` |
| Refused backfills in the promise check | Exempt throughout a purging scenario | `check_backfill_refusals` fails on one before the backfills were suspended. | `test_purge_checks.py` |

Two exemptions stay, since both follow the promises. Once backfills have paused for the retention, any shard may purge and refuse them for good.
And `check_durability` does not compare the purge bounds of two final reads, since the bound rises between them; `check_purged_keys` still judges each.
