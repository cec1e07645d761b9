# A resumed node acknowledged low versions of other keys

**Fixed** by [write order without clocks](write-order.md). The regression tests are `VersionOrderTest.shortStopKeepsTheOrderAcrossKeys` and `ClockQuorumTest.writeAfterAHiddenStopIsAboveAnAcknowledgedOne`.
The rest of this file describes the earlier design, whose proofs and expected failures are gone.

Found by the model tester of the clock fixes. After a suspend of 1.3 s, writes of keys that nobody had written meanwhile got versions 1.2 s below earlier acknowledged ones. Nothing was lost.

## Cause and fix
The [stream's proof](bug-10-stopped-clock-without-clock-option.md) looked only at the write's own key. It now proves nothing after either sign of a stop:

- The local shard offset has stepped by 20 ms since the stamp.
- A peer's packets suddenly seem faster, by more than `clock_error_ms` and any slew, while the packets to it seem slower. This covers stops that are too short for a step.

## What remains
A stop of under 20 ms plus a one-way delay is hidden if the links to the node become slower by as much. The order then holds only per key.

Take a second run without a stop, in which the links *from* the node become slower by that amount. The node sends and receives the same packets at the same readings of its clocks, and so do its peers. There the two writes are concurrent, and `OK` is right.
So the order can be kept only by failing a busy shard's writes whenever links slow down, or by a round trip before every stamp. The first run also ends outside the timing assumption: the links are asymmetric, and the wall clocks differ.

## Tests
`VersionOrderTest.stoppedClockKeepsTheOrderAcrossKeys` and `shortStopKeepsTheOrderAcrossKeys`. `ClockKnownIssuesTest` has the remainder as an expected failure, with `ack_hold=off`.

## Cost
Such writes get `UNKNOWN`.
