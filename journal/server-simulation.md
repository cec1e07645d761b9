# The real server in the simulation

**Problem.** Of 233 recorded bugs, 130 lay in code that no seed ran (model-labelled): commands, forwarding, the Java client and the importer. The server read the system clock in 116 places.

## Where to cut

| option | verdict |
| --- | --- |
| Call `CommandExecutor` with parsed commands | It would leave out backpressure, the order of replies, stalls and closed connections, where bugs 6, 24, 53 and 241 lay. |
| An own socket and scheduler interface under the server | Every class of the hot path would change. |
| Implement Netty's `EventLoop` and `Channel` | Chosen. The product needed only an injected `Clock`, a `Connector`, and `TcpStatus` in place of the kernel's `tcp_info`. |

`RequestServer` holds the wiring and the steps of a shutdown, which `Node` and the simulation share. The scanner and the reader of changes got an interface below them, so they run on the simulated disk. `TopologySync` blocks, and runs as a coroutine on a virtual thread. Rewriting it with callbacks would have made the product worse for the sake of its test.

Netty catches what its handlers throw, and the server only logs it. So a first handler in each pipeline reports exceptions, and a killed thread finishes its task on closed sockets instead of being unwound.

## Checks

`SET` and `GET` report no version. Every value is therefore unique, and the checks look its version up among the rows that replicas installed. A nil or a count gives a range of versions. Each promise about order is then one `OrderRule`: which accesses form a group, which bind later ones, and which are bound.

## Why `RequestHandler` stays

A run with servers has about 1,700 commands and costs about 0.6 core-seconds, measured over 700 seeds on a busy machine. The replicas' polls take 30% of that, and nothing else over 12%. One window of the stale bound needs 100,000 reads. `RequestHandler` also calls a replica that is not serving, which the server never does. So the runs without servers still check things that these do not.

## What the seeds found

- [Bug 620](bug-620-idle-link-to-rebooted-node.md).
- Each page of a scan searched the slot map once per slot, three times, on the I/O thread. That was 17% of a run.

These failures were mistakes of the simulation:

- A tagged command seemed late. It had waited behind an untagged scan, whose 4 MiB pause the connection.
- The feed seemed to miss a write. The simulated log left out empty batches, so the reader passed the batch at which it should have stopped, and read one that was not installed yet.
- Memory seemed to leak. A stopped replica's thread was killed, whereas the real one still runs its tasks.
- Plain reads seemed to go backwards within a region. With `hold_tokenless_reads=false`, that order is promised only beside a read replica.

Of 3,000 runs at about db68caf4, 12 failed. Three were mistakes of the checks. Nine are unexplained or unfixed, and none of those gave a wrong answer:

| runs | failure | lead |
| --- | --- | --- |
| 3 | `CHANGES` got `DEADLINE` long after the last fault, after two or three moves, beside a read replica. | In one, a voter still had four pending entries 9 s after the last move. |
| 3 | A write with `CLOCK` and `DEADLINE 6` was refused only after 170 to 300 ms, behind a cut or a slow link. | None. |
| 2 | After a stop of all its clocks, a node's forwarded request was taken for queued. | The bound of [bug 58](bug-58-suspended-forwarder.md) needs two recent probes, and an idle link has none. |
| 1 | A forwarded write got `BUSY` while a node of another region was frozen. | It seems to have gone to that node although nearer ones were healthy. |

## Past bugs, planted again

The model that wrote the checks also planted these, and changed the workload after seeing survivors, so the count flatters it. Each got 50 to 60 runs of the kind of scenario that it needs, at several commits. Of 32 planted bugs, 23 were caught.

- Caught: bugs 1 (a redirect inside a pipeline), 2, 6, 9, 24, 26, 27, 28, 33, 53, 58, 61, 62, 103, 104, 107, 134, 219, 241, 249, 250, 381 and 402. Bug 249 survived a later search, and the code of 219 and 381 has since been replaced.
- Not caught in so few runs: 23, 25, 37, 65, 114, 135, 156, 278 and 382. Bug 135 needs code that takes time.
- Not planted, because no check can see them: 48, 49, 59, 133, 183, 230, 264, 279, 280 and 403. They need the heap, bandwidth, TLS or a real stock client.

## The cost of a cached read

The I/O thread's CPU time per `CGET` with `SESSION`, from `redis-benchmark -P 32 -c 32` on an idle 32-core EPYC, in three alternating runs: 871 to 948 ns at e6180f52, and at least 961 to 995 ns at 997c95df. One step of each later run hit the benchmark's timeout, so its figures are lower bounds. Without pipelines, the ranges overlap: 10.5 to 11.5 and 10.5 to 13.1 µs. So a pipelined read has become about 8% slower or more. The injected clock, the raw clock and due times all lie between the two commits, and no run has separated them.
