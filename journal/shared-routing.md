# One router for the Java client and the forwarder

## The problem

A request reaches another node in two ways: from the Java client, or from a node that forwards it. At e6180f52 each way had its own router, failure detector,
per-key write order, RESP encoder and reply decoder. A fix reached only one of them:

| Rule | Java client | Forwarder |
| --- | --- | --- |
| A write waits for a recent sample of the shard's clock | No. Without a sample it carried no `BEFORE` (bugs 380 and 381). | Only ordered writes |
| An unsent write waits 20 ms for a suspected local voter | Yes | No. It crossed a link after any silence of 5 ms. |
| Two refused writes of one key are sent again, in order | Yes | No. The first failed. |
| The probe timeout follows the usual delay, and grows after ten suspicions in a second | Yes | No |

## What is shared

`protocol.routing` and `protocol.resp` do no I/O and read no clock. They are in `protocol`, so the published client has no new dependency.

| Class | Decides | Replaces |
| --- | --- | --- |
| `TargetSelector` | The ranking of a shard's copies | `NodeSelector`, and the forwarder's sorted links |
| `ShardRouter` | When a request gets an attempt, its `BEFORE`, and when an abandoned write ends | Parts of two classes of that name |
| `WriteOrder` | Whether a write may be sent past others of its key | The client's class, and the forwarder's two maps and `hasSuccessor` |
| `FailureDetector` | When to probe, and when to suspect | The client's class, and `LinkMonitor` |
| `RespEncoder`, `ReplyBuffer`, `RespReader` | Encoding and decoding | The client's `RespWriter`, and the parser in `ReplyDecoder` |
| `ErrorReason` | What an error's text means | Comparisons of text in both |

A new routing policy, such as one that avoids a backlogged copy, belongs in `Target`, `TargetSelector` and `FailureDetector`.

What differs is behind the four methods of `ShardRouter.Sender`. The client's `ShardDispatcher` hedges, and retries until the deadline. The server's `ShardForwarder`
asks no node twice and fails at once when none is left, because its own client can fail over. It also keeps monotonic reads and ordered writes at the region's voter.

The forwarder's deadlines moved from one Netty timer per request to the router's `TimerWheel`, which its 1 ms tick advances. They now follow the node's own clock.

## What is not shared, and why

These choices come from reading the code. The merged versions were not built or timed.

- **`KeySequencer`** orders a session's bulk rows and single writes. It runs on the application's threads, across shards, before a row belongs to a request. `WriteOrder` belongs to one shard's
  I/O thread, and orders whole requests. A bulk request has up to 256 keys, so it would join 256 lanes, and one blocked key would hold back 255 rows.
- **`KeyLane`** orders the reads and writes that a node has *received* on one connection, and the versions in their replies. `WriteOrder` relies on exactly that order, and adds what a *sender* needs when it changes connections.
- **The server's `RespWriter`** extends `RespEncoder` by the types of replies, which no client writes. **`Reply`** copies a reply into a tree, because it crosses threads. The client reads in place.

## Figures

One region on three cores of a busy 32-core virtual machine; three alternating runs each. The later build also has other changes to the server, so only "no slower" follows.

| | e6180f52 | 71a95f1b |
| --- | --- | --- |
| Client CPU per read, ns | 1,815 / 1,774 / 1,970 | 2,033 / 1,846 / 1,930 |
| Client CPU per write, ns | 5,233 / 5,224 / 4,858 | 5,964 / 5,168 / 4,948 |
| Client reads/s, in thousands | 642 / 653 / 643 | 614 / 673 / 649 |
| Forwarded `GET`s/s, in thousands | 106 / 104 / 110 | 128 / 104 / 148 |
| Their p99, ms | 5.1 / 4.8 / 4.6 | 4.1 / 4.8 / 4.1 |

The client kept 2,000 asynchronous calls on 20,000 skewed keys in flight against a node of e6180f52, and checked every value. Forwarding ran `redis-benchmark -P 16 -c 16` on a key of the other shard.

## Costs and wrong guesses

- `LinkMonitor` used the shortest round trip ever, so its threshold could not creep upward. The shared detector uses the shortest of the last 16 probes, and lengthens the timeout for a node that is often suspected.
  A forwarder therefore stays longer with a slow node than it did, as the client always has. That was not measured. It is bug 505's mechanism, which now has one place to be fixed in.
- The probe timeout is 3 ms in the client and 5 ms in the forwarder. The client reads its socket once more before it suspects a node; Netty's event loop offers no such step.
- Letting a forwarded write wait for the expiry of an abandoned one, as the client's does, is safe but useless. An ordered write expires only at its deadline, so the next one would wait for most of its own. It fails at once, as before.
- A test required the client to write to a node that answers `HEALTH` with an error. Such a node reports no clock, so it now gets only reads.
- A superseded write reported "no replica accepted the request within the deadline of 30000 ms", however soon it failed. That read like a lost wake-up. It has its own message now.
