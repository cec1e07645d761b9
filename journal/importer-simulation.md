# The real importer in the simulation

**Problem.** No seed ran the importer. Seven of 20 [sampled past bugs](replanted-bugs.md) lay in it.

## Blocking code

| option | verdict |
| --- | --- |
| Rewrite the importer with callbacks | It would make the product worse for the sake of its test. |
| Interrupt each wait and repeat the call, as `BulkLoad` does | The importer's calls cannot be repeated, and a hang stays invisible. Bug 56 survived for that reason. |
| A coroutine, as for the topology exchange | Chosen. The product needed one method each in `Platform` and `TransferRuntime`, and a public batch size. |

The importer's client is not preempted. Its main thread is a real one, and would block forever on a monitor that a suspended I/O thread holds.

The simulated stores are arrays by key index, so `JobKeyIndexes` maps the records of one job to fixed indexes. A run therefore has one input: bugs between two files, such as 720, are out of reach. So are the `cli` module's part of a load, backups and the read-ahead threads.

## Faults and checks

A kill follows a random committed row, since one at a random time would mostly hit the 20 s wait of a resumed run. For the same reason, the application writes a key shortly after the import has.
The checks compare the input with every row that a replica installed. A row may be committed twice, but not around another client's write.

A run costs about 0.3 core-seconds after the warm-up. The first 500 runs found no bug of the importer. The one failure was the simulation's: an erased shard needs `cluster init`.
