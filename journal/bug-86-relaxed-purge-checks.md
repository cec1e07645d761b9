# Bug 86: the checkers excused too much around a purge

A model's review of the test history found these exemptions. Only checkers changed.

| checker | before | now | test |
| --- | --- | --- | --- |
| `PurgedKeyCheck` | One `UNKNOWN` delete at any time excused a lost row. | The delete must be sent before the read's reply. Where version order is promised, it must not have ended before the value was sent. | `HistoryCheckerTest` |
| The simulation's `Clients` | Any `ERR` of a backfill in a purging seed was exempt. | Only the documented refusal, and only if a voter's disk shows a purge of that shard or an earlier owner | Seeds 0 to 1,499 pass. |
| `check_abandoned_writes` | Any acknowledged delete of the key excused a read of the bound. | The highest known version up to the bound must be a delete. | `test_purge_checks.py` |
| Refused backfills in the promise check | Exempt throughout a purging scenario | `check_backfill_refusals` fails on one before backfills have paused for the retention and a read shows the purge, and on a saved backfill after that. | `test_purge_checks.py` |
| `check_durability` | Purge bounds in final reads were not compared. | The final reads are repeated until no bound rises. Every replica must then have the highest. | `test_purge_checks.py` |

The last two changes have only those unit tests. Runs of the scenario `purge` on two and four cores were overloaded or did not finish, so neither judged them.
The first also reported 24 session violations that were the checker's own: after a read of the purge bound, it took a plain nil for a never deleted key as version 0. Such a nil is now compared with a purge bound only once its session has seen a value after that bound. Exempting it always had let a delete from below the bound explain it.

The repeated final reads used an undefined constant, so **every scenario ended in a `NameError` before its verdict.** No unit test called that function, and no scenario had run to its end since. Both now have cases in `test_purge_checks.py`, which `promise-check/run` runs first.

The simulation's check also accepts a seal in the voter's next log batch ([bug 185](bug-185-failing-seeds.md)). By reading, `check_backfill_refusals` lacks that allowance, and may fail a correct run.
