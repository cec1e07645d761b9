# Bug 1328: updates fail when the sequencer's disk becomes slow

Open. It gives no wrong answer. [Seed 30951304](update-promise-check.md#first-run) found it, and fails at feff34fa but not at 964da87a.

## Symptom
In the seed, one voter's flushes took 364 ms longer for half a second, just after a move's handoff. Updates of one key that were sent from 70 ms before that until 160 ms after its start got `UNAVAILABLE` or `UNKNOWN`, although the other two voters were healthy.

The move is not needed. In a scripted run, voter 0 gets 400 updates of one key in 4 s, and the sequencer's flushes become slow for good after 0.5 s:

| Added to each flush | Deadline | Failed |
|---|---|---|
| 360 ms | 1 s, the default | 25, all sent within 0.32 s |
| 360 ms | 0.5 s | 33, all sent within 0.33 s |
| 180 ms | 1 s | 0 |
| 180 ms | 0.5 s | 360: all from then on |

## Cause
The sequencer gives up its role once a flush has taken 200 ms. The updates that it has received by then stay with it, and each batch needs several of its flushes in turn. Below 200 ms it keeps the role, whatever the updates' deadlines are.

## Options
None was built. The sequencer could hand its unstamped updates back when it gives up the role. A lower threshold would move the role, and cause retries, at every short stall.

## Test
`SlowSequencerTest`.
