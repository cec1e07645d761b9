# Bug 1252: scheduled `OLD_DISK` faults do nothing in server seeds

Open. It is a gap in the simulation, not a bug of the product.

Only `FaultInjector.scheduleFaults` takes the backup for an `OLD_DISK` fault. `ServerFaultInjector` schedules each fault by itself, through a call that passes no backup, and `startFault` has no case for that kind.
In one scripted run with servers, a voter had the same disk and the same process after an `OLD_DISK` fault. After an `EMPTY_DISK` fault at the same time, both were new. That temporary test was not kept.

So server seeds do not test a restart on an old disk through these faults. They still count the fault's interval as disturbed, which relaxes the checks that depend on it.
Seeds without servers are not affected, nor are the faults of `MoveFaultInjector`, which takes its own backups.

The likely fix is to take the backup for a single fault too. It was not tried. It changes every server seed with such a fault, and so needs a new run of seeds.
