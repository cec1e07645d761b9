# Bug 1113: one link that becomes faster stops local reads

It gave no wrong answer. In [a rehearsal](scale-one-shard.md#open), four nodes had no horizon for about 2 s.

## Cause
`PeerClock` adopts a slower link's samples. When the delay ends, a sample rises by more than `MAX_SPEEDUP_NANOS` plus the tolerance, exactly as after a stop of the local clock.
The node then discarded the offsets of all peers. A new measurement needs stable samples for a round trip plus 150 ms, which a busy host may not give for seconds.

## Options

| Option | Verdict |
|---|---|
| Keep the offsets of the links that show no rise | A link shows none if its packets queued during the stop, or if its peer stopped too. Not built. |
| Never adopt a slower link, so that its return is no rise | For as long as the link is slow, it would hide every stop up to the extra delay. Not built. |
| Add the rise to every offset and go on | The first packet after a stop may be late, so its rise is only a lower bound of the stop. Not built. |
| **Suspend every offset, and resume each after one exchange that lowered neither bound** | Chosen. |

The node still withdraws every claim at the rise. A stop of the local clock lowers the peer's sample of the next packet, and a stop of the peer's clock lowers the local sample. A faster link lowers neither.
So an exchange that began after the rise, and is no slower than the adopted one in either direction, proves that the offset is still within the adopted causal bounds. A rise of the peer's report is handled the same way, for that link alone.

## Why that is sound

An exchange also matches after a stop if the link became faster by the length of that stop.

- **If the wall clocks agree,** their estimate lies within the causal bounds, so it counts, and it includes the stop.
- **If the link is symmetric,** its other direction became faster too, so its bound rose by twice the stop. That rise stays charged until the next measurement: a sample's to the upper bound as before, and now a report's to the lower one.
- **If both clocks stopped,** the offset is right, but the peer's earlier promises and votes are not. So the offset resumes only once the peer's stream is applied up to the exchange, and no earlier watermark converts.

A later stop is measured against the risen values, not the adopted ones, or the speedup would hide it.

## Results

`FasterLinkTest`, on virtual time with round trips of 12, 70 and 62 ms. Voter 0 gets a tagged `CGET` every 5 ms; one run each. The figure is the number of quorum reads times 5 ms.

| Links that become faster by 10 ms | Before | Now | Slowest read now |
|---|---|---|---|
| From the far voter | 155 ms | 0 | 15 ms |
| The same, by 40 ms | 145 ms | 0 | 13 ms |
| From the near voter | 150 ms | 0 | 17 ms |
| From both | 150 ms | 0 | 18 ms |
| To both | 75 ms | 0 | 1 ms |
| All four | 155 ms | 5 ms | 18 ms |
| From the far voter, and then 4 ms more on both every 240 ms | 335 ms | 0 | 15 ms |

Reads still wait for that one exchange, so a region whose nearest voter is 62 ms away waits about that long. Separate machines were not run again, and the 2 s were never reproduced.

## Seeds

Ordinary seeds rarely combine a short stop with a faster link. So generated scenarios got other faults: about once a second, one or two nodes stopped for 9 to 48 ms, just as their links became faster, often by exactly that much.

| Build | Seeds | Failed |
|---|---|---|
| Before | 635 | 2, by the mistake in the check below |
| With the fix | 736 | 4: three by that mistake, and [bug 1303](bug-1303-link-changes-hide-a-peers-stop.md) |
| With both corrected | 1,037 | 2, [neither through a resumed offset](bug-1303-link-changes-hide-a-peers-stop.md#what-stays) |
| The same, on unaltered seeds with a stopped clock | 434 | 0 |
| A planted bug: resume at any packet | 210 | 0 |

So these seeds are weak evidence for the conditions of resuming, probably because the charged rise covers most stops by itself. `PeerClockTest` tests each condition directly.

The check's mistake: a `FALLBACK` read at a node that had just resumed was exempted from staleness, which relabelled it as an estimate. Its version then counted as one that later reads must reach.
