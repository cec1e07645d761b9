# Bug 509: `CONFIDENCE 0` fails in an isolated region

In a region that was cut off, 95 to 100% of the reads at confidence 0 failed if it had read replicas, and 66% if their connections also carried default reads. `bench` passed both runs, since it had no limit for requests without a quorum.

## Cause 1: tokens that no copy can pass

A copy passes a token once enough streams from other regions have reached its clock. In a cut those streams stop about one link delay before the cut's start. A voter skips its own region's entry, but a read replica checks every entry, and it raised every entry to the newest clock that it had heard. That was its own voter's, which keeps advancing. So its first reply gave the session a token that both copies refused. The Java client shares one aged token among all sessions, so one such reply failed them all.

| Option | Result |
|---|---|
| Use the clock of the last installation | Stops advancing, but on a busy shard it lies in the last 35 ms before the cut, which no stream has reached. Rejected on paper. |
| A token entry for each read replica | A new token format, 77 bytes instead of 29, and a session that alternates between the copies still fails. The Java client alternates every 250 ms. |
| One entry per voter, each with that voter's last clock | Still within a heartbeat of the cut, and tokens are merged across shards, whose streams stop at different clocks. |
| A read replica shows only rows that its voter has confirmed | Would make its tokens valid at every voter of the region, but changes when a row is visible, on which holds and leases rest. Not tried. |
| **The clock at which the returned row was already visible** | Chosen. Most rows are old, so their tokens predate any cut. |

The argument for the last one is short: the same read at that earlier time would have returned the same row with that token. `CommitClocks` keeps 128 checkpoints, at least 16 ms apart, each with the lowest version installed since. An old row costs one comparison. Checkpoints are added only after a change, so they survive a cut of any length. An import discards them, and a slot move or a purge bound invalidates them by comparison.

That leaves the rows of the last 35 ms, which on skewed traffic are the hottest ones, for the whole cut. Three further rules cover them:

- A lagging read replica refers such a row to its voter, whose token has only the region's entry. It does the same with a token that it cannot pass.
- The Java client keeps its aged token while local answers are unproven, and remembers the versions that this token does not cover. Those are only the rows of the last two seconds before the cut, so the table stays small.
- A session exports the tokens of its own replies. It used to export the whole client's, so one reply from before the cut would have spoiled every cookie.

One case needed an exception. If the read replica got a hot key's last write and the voter did not, a client that has seen it can read that key only at the read replica. So once the cut is a second old, the read replica answers senders that try the voter first.

What remains: a session that itself got such a token in the last round trip before the cut fails until the cut ends.

## Cause 2: waiting reads paused the connection

`ReplyQueue` stops reading a connection with 1 MiB of reads that have waited for 100 ms. In a cut every default read waits for its whole deadline, so the reads behind them expired in the socket.

- A connection that has carried a read at confidence 0 or with `FALLBACK` is never paused for waiting reads. Beyond 16 MiB, further gated reads get `BUSY`.
- Once a node has been isolated for 0.5 s (about a second into the cut), an I/O thread keeps at most 512 reads waiting, and fails others at once. The half second is measured from the first poll that saw the isolation: a node that wakes from a pause also looks isolated for a moment, and its backlog must not fail.

Failing every default read at once was rejected, because a read that waits out a short cut is the better result at low load.

## Tests

`IsolatedRegionTest` and `FallbackTest` run real servers and the Java client on virtual time. `bench` has the limit `min_isolated_success_percent`. [FALLBACK](fallback-reads.md) has the measurements.
