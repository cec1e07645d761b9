# Where stock clients assume Redis

The simulation and the promise check send only supported commands, and the stock-client tests passed `transaction=False` and compared scans as sets.
So all three cases below went unseen.

## Refused modes

redis-py sends `MULTI`, its commands and `EXEC` in one write. It got an error, and its writes were applied. After a refused `SELECT 1`, writes went
to database 0. `RefusedModes` now refuses what was meant for the mode, until the client leaves it. Closing the connection would be simpler, but
clients resend unanswered commands on a new one, without the `MULTI`.

`CLIENT REPLY OFF` does close it, since no later reply could be matched. `HELLO` applied `AUTH` and `SETNAME` before it failed; it is now atomic.
`WATCH` needs nothing, because it only affects a `MULTI`. A wrong `AUTH` keeps the role, as in Redis.

## Scans in cluster mode

A cluster client scans each node, and each node scans all shards: 40 results for 20 keys on two shards. A node cannot tell the two kinds of client
apart. In redis-py 7.4, `CLUSTER SLOTS` goes over a connection of its own, and the scan of the second node sends exactly what a standalone client sends:
`CLIENT SETINFO` twice, then `SCAN 0`.

| option | cost |
| --- | --- |
| Scan the node's shard only | Standalone programs that follow the released docs silently miss keys. |
| Guess from an earlier `CLUSTER SLOTS` of the same host | The same, on any host with both kinds. |
| Guess from the connection's own `CLUSTER` command | redis-py 7.4 and 8.1 send none on the connections that scan. |
| Advertise a second port | Every firewall and topology file changes. Cluster-mode programs that scan one node, as the released docs say, miss keys. |
| Advertise one node as the owner of all slots | Exact for both kinds, but all of a client's traffic passes through that node, which forwards all but one shard's. |
| A node setting | Wrong for one kind whenever both are in use. |
| **A connection name that ends in `@shard`** | The default still returns duplicates, which `SCAN` permits. |

A second search, with the commands of redis-py 8.1 recorded in both modes, found no better default. While a cluster client sees several nodes, equal requests need different replies,
and of the two possible errors, duplicates lose no key.

## Long pipelines

A million `GET`s of 100-byte values from redis-py deadlocked: it sends everything before it reads, and the node stopped reading at its limit for unread
replies. Commands are usually smaller than replies, so after 100 ms without progress the node buffers input instead, while memory is free. That pipeline now takes
7.9 s, including the client's time. With 100-byte keys and a 1 GiB heap it does not fit, and ends with an error reply and a log line.
