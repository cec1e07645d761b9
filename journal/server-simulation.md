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
