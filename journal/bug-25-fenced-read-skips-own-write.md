# Plain reads went backwards at a resumed voter

## How it showed
Found by the model testers of recorded histories and of the gate. At W = N, with the voter paused or stopping, `GET` was new at the read replica and then old at the voter.

## Cause
The voter answers by quorum for a second after an absence. A quorum read skips the replica's own pending writes, since nobody has their acknowledgement. But the read replica may have seen all votes, and returned the value.
At W = N no peer is asked. By reading, W < N has the same hole if the peer that answers first is the one that has not voted.

## Fix
These reads set `awaitsOwnWrites`, and wait like a session that may have seen every pending entry. A plain read that falls back to another region's voter now carries `MONOTONIC` beside `QUORUM`, and waits there too. Other quorum reads do not wait, or they would block at W = N while a peer is down.

## Test
`FencedReadTest` fails without the change in `WaitingRead`. Both testers' scripts pass, also with three regions.

## Cost
Reasoned: such a read of a key with a pending write waits for its votes, and gets `DEADLINE` if they cannot arrive.
