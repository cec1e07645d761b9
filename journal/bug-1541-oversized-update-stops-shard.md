# Bug 1541: one oversized `UPDATEGROUP` stops a shard

Two model testers found it, one of storage and one of updates.

## Symptom
Any user who could write one key sent `UPDATEGROUP` with a value of 1.5 MB. Both other voters failed again at each reopening. After a restart, the sequencer could never open its log.

## Cause
The parser limits each argument to 1 MiB, and every other command relies on that. `UPDATEGROUP` joins several arguments, and nothing checked the value inside. The encoders then wrote a row that every decoder refuses. The recovery of the log treated only a wrong checksum as damage.

## Fix
- `UpdateCodec` refuses the value. A sequencer that gets one from a voter of 0.3.0 refuses the attempt.
- `RowBody.computeDescriptor`, which every encoder calls first, applies the decoder's limit. A later mistake of this kind fails before anything is logged or sent.
- A connection with a password gets `NOPERM` for `UPDATEGROUP` and `CANCELWRITE`. A node without passwords cannot tell clients from nodes.
- The recovery drops an oversized pending result. No other voter can have voted for it, so the key keeps its previous row, and the disk stays complete. A shard's only voter may have committed one, which now reads as a delete.
- Any other entry that has a valid checksum and cannot be decoded counts as damage: the log is set aside, and the voter catches up.

The other fields of a group were checked by reading. A negative sequence number is never above the key's, a deadline up to the current time deletes the key, and a hash's size is checked when it is evaluated. `ATTRIBUTES` already validated its hashes and numbers.

0.3.0 also stored values of up to 32 bytes above the limit, in the room of unused header fields. An `EXPIRE` of such a key would have made the row undecodable, so a result's value may now have that length beside any header.

## Rejected
- Treating the oversized entry as damage too. A second such command ruins a second voter's log, and two incomplete disks of three are a loss of the quorum.
- Raising the decoders' limit. The recovered voter would then send the row to peers of 0.3.0, and stop them again.

On real nodes, 0.3.0 was sent the command twice, with a restart between. With the new build, all three voters served again, and the key had its previous value. At an only voter, the key was missing.

## Cost
One comparison for each encoded or decoded row.

## Tests
`UndecodableEntryTest`, `UpdateEvaluatorTest.codecRejectsAValueAboveTheLimit` and `NamedUserTest.administratorCannotSendTheCommandsOfNodes`.
