# Bug 904: a backup after a mass expiry fails other writes

200,000 keys share a deadline, and a backup starts when it passes. In the next 20 s, 4 of 66 `SET` and `DECR` commands of other keys got `UNKNOWN` or `BUSY`. Without the backup, 0 of 152 failed.
These are single runs of three voters on four cores of a busy machine.

The likely cause: `OverdueRowReads` reads all overdue rows of a page at once, and each read calls `ExpirySweeper.requestExpiry`, which bypasses `MAX_REWRITE_BYTES`.

The script is [backup_after_mass_expiry_fails_writes.py](../testing/reproductions/backup_after_mass_expiry_fails_writes.py).
