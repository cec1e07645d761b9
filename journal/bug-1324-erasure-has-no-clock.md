# Bug 1324: an erasure on reinstalled hosts was dated 2020

Fixed. Release 0.2.0 has it. It was found by the control case of a test for the remainder of [bug 724](bug-724-cursor-outlives-erased-shard.md).

## Symptom
Both voters of a shard lose their data directories and their markers, and `cluster init --force` starts the shard empty. A reader of the changes feed is then told that it has caught up. It keeps the erased keys, and misses an acknowledged delete.
`cursor_outlives_erased_shard.py` showed that once each at 0.2.0 and at 964da87a. With the markers kept it passed, as it does with one voter.

## Cause
A cursor has expired if its clock is below that of the erasure's loss record. The clock of an empty disk starts in 2020, and steps forward once it knows a majority of the wall clocks. But voters without a shard identity drop each other's packets, so the creator knew only its own.
A marker hid this: it shows that a disk was lost, and the recovery then adds a second record with the right clock.

The record's sequence counts the seconds since 2020, so that it exceeds those of the erased shard. It was 4. By reasoning, a move could so have taken the erasure for an earlier loss.

## Fix
A voter notes the wall clocks in the packets that it drops. Before it records an erasure, it steps its clock to the time that a majority of them have reached, as it would a moment later anyway.
The creator's own wall clock was rejected: if that led, every new cursor would count as expired for as long.

## Tests
The script now has two voters and deletes their markers. `GenerationTest` also gives single voters a wall clock that is an hour off.
