# Bug 1585: a damaged marker moved the shard's clocks, and a marker outlived a moved disk

**Fixed,** except for the cases under "What stays".

| | found by | how it showed | cause |
| --- | --- | --- | --- |
| Damage | The tester of storage, a model, at 94ced6fb | One flipped bit in one voter's marker put all voters' versions 146 years ahead, for good. | The recovery resumes from the marker's highest clock, which had no check. |
| A moved disk | [Reading](containers.md); never shown on real processes | A disk moves from host A to B, and returns to A as a snapshot from before the move. A's marker proves it complete, so with one peer down the writes of the time at B are lost. | The marker named the boot, but not the disk's attachment. |

Release 0.3.0 resets a marker of another size, and a node must be able to go back to it. So the marker's layout stays, and a file beside it has the two new values.

**Damage.** A checksum and its value cannot be stored in one step, so a `kill -9` between the two would void a good marker. The second file instead has a copy of the clock, and the lower of the two counts.
A torn update then lags by one batch, as the marker already can. Damage can only lower the clock, which is no worse than the marker's loss in a reboot.

**A moved disk.** The second file has a hash of the data directory's device number and `diskseq`. A change ends the proof. A missing file does not, so an upgrade keeps the marker.

**What stays.** Files that are copied back to a disk that stayed attached, a network file system, and a kernel before 5.15 show no new attachment. The manual's rule to delete the marker covers those.

**Cost.** One more store to mapped memory per flush; not measured. After a disk was detached and attached again, the restart needs all peers.

**Tests.** `CompletenessMarkerTest.noFlippedBitRaisesTheHighestClock` and `proofEndsWhenTheDiskIsAttachedAgain` fail with the two checks taken out. The tester's script passes.
