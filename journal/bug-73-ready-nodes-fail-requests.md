# Bug 73: many nodes fail requests after reporting ready (cause found; open)

**Found by** the project's own runs. **How it showed.** On 32 idle cores, `./currant bench scenarios/many-nodes.yaml --seed 1 --duration-s 56` failed 59,828 items before the measurement.

**Cause.** The load generator gets too little CPU time in the first seconds of reads. All JVMs then compile, which saturates the machine. A local cluster starts each node with `setsid`, and Linux's autogroup scheduling gives each session an equal share.
So the one cold JVM with all three regions' clients weighs as much as one of 48 nodes. With 18 nodes on 12 cores, its client threads ran for 0.52 s and waited for a core for 2.27 s, while each node's I/O thread ran for 0.05 to 0.12 s.

Items that failed at the start of the traffic, one run each:

| | 48 nodes, 32 cores | 18 nodes, 12 cores, 120,000 reads/s |
| --- | --- | --- |
| 9c863e47 | 534,799 | |
| With the client's fix of [bug 72](bug-72-reshard-fails-requests.md) | 314,466 | 245,094 |
| And all processes in one session, for diagnosis only | 457 | 5,718 |

The host withheld 240 to 250 vCPU-seconds from the first two large runs, and 32 from the third. In each, another 28 writes failed at the two freezes.

**Not fixed.** Starting the nodes in the generator's session changes the test's scheduling and not the system, and that run still missed `error_percent` and two latency limits. A longer warm-up and other compiler settings were [tried earlier](jit-compilation.md).
A compiler thread's priority counts only within its session.

**Test.** The command above. The simulation does not model CPU time, so no deterministic form exists.
