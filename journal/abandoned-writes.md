# Writes whose sender gave up

## Problem
On one connection, `SET k first` got `UNKNOWN` behind a cut link, `DEL k` was acknowledged through another region, and then `first` came
back. The target knew a request's age only from the lowest delay of the connection's earlier `CLOCK` values, and this was the first.

That was one of four ways for an abandoned write to get the higher version:

1. It arrives late, and the node cannot tell: on a fresh connection, or after a delay of over 10 s has become the baseline.
2. The connection fails, so the sender reports `UNKNOWN` at once, while the write still waits in a socket or in the bulk queue. Its
   deadline has not passed, so no age check helps.
3. The node's deadline ends one link delay after the sender's, and a write that waits for a round trip may be stamped until then.
4. It is stamped in time, by a clock that is ahead. Version order is a promise of the voters about *acknowledged* writes only. A restart
   moves a clock by up to 1 s, and another coordinator may not have heard of that.

## Why no check found it
Both checkers let an `UNKNOWN` write appear with any version above those acknowledged before it was *sent*. Versions rose, so nothing was
stale. The simulated clients never gave up: they waited for the node's reply however long it took, and no request was delayed by more than
its link. The promise check keeps all forwarding links busy, so none was fresh when it was cut.

## Options
Only the last was built.

| option | verdict |
| --- | --- |
| A `CLOCK` in each probe | Fixes the reported run, and none of 2 to 4. |
| Wall clocks for the first request | The timing assumption does not cover clients' clocks. Kept only for senders of `CLOCK` alone. |
| An absolute deadline in the target's monotonic time | Fixes 1 and 3. Fails with a stopped clock, and leaves 4. |
| Bounds on the version; `UNKNOWN` at once, and the next write of that key waits | Needs a table of keys in each sender and a queue in the coordinator. A hot key would stop for 0.5 s at each crash, and an exported token would carry nothing. |
| Put the abandoned write's bound into the token | A token may come from a shard that is far ahead, so a coordinator can neither wait for it nor adopt it. |
| **Bounds on the version; `UNKNOWN` only once the upper bound has passed** | One comparison at the stamp, and one number per shard in the sender. |

A probe returns the shard's clock. Each attempt carries `BEFORE`, that clock at its expiry, and `AFTER`, the highest `BEFORE` of a write
that the sender abandoned (`WriteFence`). So first < `BEFORE` <= `AFTER` <= second, whatever any clock does; a wrong estimate causes
`UNAVAILABLE` and another attempt. Since the sender waits for the expiry, `AFTER` is already in the past and nothing has to wait for it.
It can therefore be shared by all sessions and keys of a client or node. Other processes get the order from time alone: their
coordinator's clock has passed the bound too, unless it lags.

The cost is the later `UNKNOWN` after a lost connection. An attempt expires after half of its remaining time, at least 250 ms, plus a round
trip: nodes already refused writes that had queued for that long. That is about 0.5 s by default and 10 s for a bulk row.

A node that itself reports `UNKNOWN` raises the same bound to its own clock, for the case in which its next write is forwarded.

## What the new checks found
- The promise check's phase has 22 replaced keys at 72d2396, 4 of them through a forwarding node, and none now.
- Without the `BEFORE` test the simulation failed at its first seed, and without the `AFTER` test at its 37th, so case 4 is real.
- Sessions that send no bounds broke the rule in one seed of 15,000, and in one of 1,000 with the later generator. The one that was traced had a
  stopped clock. No error carries a token, so the node cannot help them; the simulation applies the rule to senders of bounds (`AbandoningClient`).
- A wrong guess: that `AFTER` is always in the past. A shard whose clock leads the wall clocks loses that lead during an outage. A sender
  that extrapolated through the outage then had all writes refused until the clock caught up. An idle forwarding link could do so for
  hours, so a sample is now extrapolated for at most 11 s. An older one costs one refusal, which reports the clock.

## Senders of `CLOCK` alone
The earlier Java client sends no bounds. For the first 5 s of a connection's `CLOCK` values, a write's age is also taken from the wall
clock. A client whose clock is behind would then be refused, so two facts limit the age: TCP delivers nothing after 20 minutes, and a
request was sent after the reply to the last probe but one. That closes 1 where wall clocks agree within half of the deadline. Cases 2 to 4
need the sender's help.

## Callers that give up by themselves

The independent check lost an acknowledged write in 1 of 8 trials with `setAsync(key).orTimeout(40 ms)` followed by `set(key)`, beside a node that was stopped for 170 ms. The fence knew only the client's own deadlines.
Watching the future would miss `get(timeout)` and any derived future, so `WriteOrder` keeps a session's writes of one key in the order of their calls, whatever the caller does.
Reading for that showed a second case: a refused write was sent again after a later one had been accepted. It now fails.

The cost, not measured: when a node freezes, a session's writes of a key with an unanswered write wait for its expiry, half a deadline, instead of 20 ms. Other keys do not.

A raw RESP client that times out by itself, sends no `BEFORE` and then writes through another node still loses (7 of 8 trials). No node can know that it gave up.
