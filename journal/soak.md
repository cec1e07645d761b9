# Hour-long soaks

`./currant bench scenarios/soak.yaml --reads-per-s 30000 --writes-per-s 900 --set ack_hold=H`: random kills, pauses, wipes, old
disks and link faults, up to two at once. Each ran alone on an 8-core virtual machine, which cannot carry 100,000 reads/s with the
whole cluster on it.

| commit | `ack_hold` | length | seed | result |
| --- | --- | --- | --- | --- |
| 155deae | `always` | 20 min | 5025352102667137190 | 98 faults, 40.7 million reads, every promise kept, replicas equal |
| 155deae | `off` | 20 min | 418187425944682765 | 93 faults, 40.7 million reads, every promise kept, worst window 4 of 100, replicas equal |
| 00a2ce1 | `always` | 60 min | 8142821615659752566 | 288 faults, 112.9 million reads, every promise kept, replicas equal, 0.0004% errors outside faults |
| 00a2ce1 | `off` | ended at 43 min | 6698386918877423331 | **No verdict.** After a kill of `a0`, `bench` found the node dead and stopped. |

The cause of that stop is not known. The node's log has no line from a new process, and there is no crash report or kernel message.
The first guess, that the process check read the empty command line of a process in `exec`, is already handled in `ProcessTable`.
Both hour-long runs predate the later changes to the core, and must be repeated.

The logs also show a node's warm-up shard retrying a port that another socket had taken after it was found free.
