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
| 37d76ae | `off` | 60 min | 3280008615776215079 | 271 faults, 109.6 million reads, every promise kept, worst window 4 of 100, replicas equal, no error outside faults |
| 37d76ae | `always` | 60 min | 5847599021866699243 | 295 faults, 109.7 million reads, every promise kept, no stale read at p = 0.999, replicas equal, no error outside faults |
| **0756280** | `off` | 60 min | 6786533648959949309 | 274 faults, 108.4 million reads, every promise kept, worst window 4 of 100, replicas equal, 0.0009% errors outside faults |
| **0756280** | `always` | 60 min | 4091126923285354929 | 286 faults, 108.4 million reads, every promise kept, no stale read at p = 0.999, replicas equal, no error outside faults |

6fb1999 ran for 35 minutes under `off`, on 12 shared vCPUs, with 200,000 keys and 6 million bulk writes (seed 7165160172430829959): 137 faults, 64.7 million reads, every promise kept,
worst window 3 of 100, replicas equal, and no error outside faults. The hour was not repeated on that code.

0756280 has the changes to the write path and the clocks. It predates node replacement, the batched socket calls and `TlsWarmUp`.

## The node that had not died
The node's log had no line from a new process, and there was no crash report. The guesses were a warm-up shard that lost a port, and a
restart that raced the old process's ports or lock. Both would have logged something. A check that read an empty command line during
`exec` had been ruled out, since `ProcessTable` waits for that.

The command line was not empty, but truncated. A file in `/proc` has size 0, so `Files.readString` reads one byte and then the rest. If
`setsid` called `exec` between the two reads, the result was `/`, which lacks the process's marker, and `bench` took a JVM that was a
millisecond old for dead. Polling in a loop for 2 ms after each of 2,000 spawns gave that answer in 568; with one `read` call, in none.
The lost run cannot be replayed, so this is the only cause found that fits its logs, not a proven one.
A process's exit code now goes to its log, if the process that spawned it still runs.

## A short soak at 3f4523d
Eleven minutes under `ack_hold=off` at 50,000 reads/s, on 8 busy vCPUs (seed 3675015949347915790): 47 faults, every promise kept over 34 million reads, replicas equal.
