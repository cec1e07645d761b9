# Sending bench's scenarios as stock clients do

**Problem.** The fix of bug 35 made a plain `GET` of a sale key wait 55 ms, and no benchmark noticed: `bench` sent only the Java client's reads, which carry a token.

## The client

| Option | Verdict |
| --- | --- |
| The RESP driver of `benchmarks/comparison` | Cheap per request, but it has no reconnects, timeouts, `AUTH` or TLS, and shows nothing about a real library. |
| Lettuce's cluster client | It splits every `MGET` by slot, so pages through one node and through forwarding could not be measured. |
| Lettuce's standalone connections, routed by `bench` | **Chosen.** One class gives all three ways to split a page. It adds 5 MB to the archive. |

Lettuce's asynchronous pool fails a command when it is exhausted, and a blocking pool needs a thread per request in an open loop. `ConnectionPool` queues instead.
Writes are pipelined in the pool mode too: 20,000 writes/s at 150 ms would need 3,000 pooled connections.

## Checking answers that have no version

Each value starts with its write's id, so the checker takes the version from that write's reply. That needs `CSET` in place of `SET`.
A checker on times alone would work with `SET`, but it cannot order two overlapping writes, and in a sale hundreds always overlap.

A nil names no write. It is valid if some delete, sent before the reply, has a version at or above what the read had to reach. Later reads must reach the oldest such delete.
The value of an `UNKNOWN` write has no version until a Java client reads it, so only its bytes are checked.

The first version of the latency limit used `allMatch` to exempt mixed connections, and so exempted every row without a traffic entry. `HtmlReportTest` caught that.

## First runs, on the protocol of e6180f52

`scenarios/sale.yaml` at 10,000 items/s beside the sale's 5,000 writes/s, with the nodes and the load on four busy cores; one run each.

| Run | Result |
| --- | --- |
| `shared` | The sale key's p50 is 53 ms. **Other keys' p50 is 26 ms**, and their worst window's p99 62 ms. No wrong answer in 356,000 reads. |
| `pool`, with `hold_tokenless_reads=false` | 2,328 of 251,000 reads went backwards, so the check can fail on real processes. |
| `mixed` | 99% of the sale's requests timed out. Commands of one key take effect in order, so by reasoning each read between two writes costs the connection one write latency. |
