# Bug 1252: scheduled `OLD_DISK` faults did nothing in server seeds

Fixed. It was a gap in the simulation, not a bug of the product.

Only `FaultInjector.scheduleFaults` took the backup for an `OLD_DISK` fault. `ServerFaultInjector` schedules each fault by itself, through a call that passed no backup.
So server seeds did not test a restart on an old disk through these faults, and still counted their intervals as disturbed. Seeds without servers were not affected, nor were the faults of `MoveFaultInjector`, which takes its own backups.

A single fault now takes its backup too. `ServerDiskFaultTest` failed before that. The 400 seeds from 1252000 then passed, so the gap had hidden no bug in them.
