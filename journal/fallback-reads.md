# `FALLBACK`

## Where the second attempt runs

| Option | Result |
|---|---|
| The sender reads with `DEADLINE ms`, and again at confidence 0 | Works with 0.2.0 nodes, but doubles the requests of a region for the whole cut, and each waits 5 ms. |
| **The node runs both attempts** | Chosen. One request, and the seeds cover it. It needs feature level 2, since a 0.2.0 node refuses the option. |

The first attempt has its own timer on the I/O thread. The ordinary timeout comes from the replica thread, through a scan of all waiting reads, which may take 65 ms behind default reads.

After 0.5 s of gap the wait is skipped if it is shorter than the round trip, since a proof then needs at least that. Such reads take the path without allocation, as proven ones do. Skipping it whenever the node is isolated was rejected: `FALLBACK 3000` should outlast a cut of one second.

In the first version, a read that a read replica referred to its voter waited twice, and took 10.1 to 10.9 ms on virtual time. Each attempt now carries the rest of the time.

## Routing

A node that is cut off or catching up reports `DEGRADED`, and senders then prefer another region. A read whose `FALLBACK` is shorter than the round trip to that region stays at a degraded local copy instead.

## The end of the cut

At the restore, the client sends its default reads to another region, since the local copies are degraded until they have caught up. Those return new versions, and the same session's `FALLBACK` reads then had to wait for them locally: a p99 of 98 to 237 ms for the 2.5 s of a small catch-up. A client without a version tracker was worse off, with a median of 310 ms, since the first remote token entered its session.

| Option | Result |
|---|---|
| Keep default reads local, where a quorum read repairs the row first | Also fixes exported tokens, but a node makes only 15,000 quorum reads a second, so most default reads would fail for the whole catch-up. Rejected on paper. |
| **Keep the remote rows in the client, and return them in place of an older fallback** | Chosen (`RemoteAnswers`). A newer version is stale in no more cases, so the local confidence holds. The client does not know such a row's deadline, so it can return it after that; at confidence 0 that is a stale answer, which is allowed. |

The first `FALLBACK` read now also starts the tracker.

The link emulator made the restore look far worse than a network does. It kept every connection attempt that a client had given up during the cut, and delivered them all at once, each with a TLS handshake. It now drops them.

## A restart during the cut

A restarted voter cannot recover without a peer. Answering from its disk is safe only if the disk has every row that the voter has returned, since a voter does not check its own region's entry of a token. A row is visible before its commit is flushed, so a crash can lose one.

| Option | Result |
|---|---|
| Check every entry against the stored `visibleThrough` | Safe on any disk, but it refuses every session that was active in the last 70 ms before the cut, and the voter's own new tokens. |
| Accept an own entry up to the last batch's clock | Unsafe after a second restart, whose batches have higher clocks than the lost row's token. |
| **A mark that says: nothing has changed since the last flush** | Chosen. It is set after 0.5 s without any voter, and removed by one store to mapped memory before anything changes. It shares the lifetime of the proof of completeness. |

The mark is a second file, because 0.2.0 resets a marker of another size, and it needs feature level 2, because 0.2.0 would not remove it. The restarted voter's shard time lags by its downtime, so it judges deadlines by its wall clock too.

On real processes, a voter that was killed in a cut answered its session again 14 s later, most of which was its warm-up. That run showed that its tokens advanced with its clock: the start replaces the slot view, which invalidated the stored checkpoint. It is now restored during the recovery.

## Measurements

One shard on 3 shared cores, 9,000 `FALLBACK 5` and 6,000 default reads/s over three regions, 1,500 writes/s, cuts of 15 and 55 s. One run each; the second build also has other changes, and caught up sooner.

| `FALLBACK` reads in the isolated region | Without `RemoteAnswers` and the early tracker | With them |
|---|---|---|
| Failed | 0 | 0 of 113,805 |
| Worst half-second p99 after the first cut, ms | 412 | 18 |
| After the second | 237 | 5.4 |

Both runs missed `isolated_read_p99_ms`; the second with 27 ms in region `a`. In the first, the JIT compilers filled the three cores at the first restore. With read replicas, these cores were overloaded for 6 s at the restore, and reads failed in every region. No run had a cut of ten minutes, or the peak rate.

Switching off the tracker's hold, the restored checkpoint or the wall-clock check of deadlines fails a test. So does switching off `RemoteAnswers`, since [bug 1250](bug-1250-shared-remote-row-is-not-covered.md). Switching off the referral of a new row to the voter fails none of the tests written for it.

## Ten minutes at peak
`scenarios/isolated-region.yaml` ran once at bf892745, on 26 vCPUs; [the docs](../docs/isolated-region.md#latency) have its figures. It failed three limits, and none of them is diagnosed.
The 64 ms of `c`'s default reads outside the cut is one round trip to `b`, so they probably went there while `c` caught up. The scenario starts its full load without a ramp, which may explain the failures in the warm-up.
