# K45: a node without room for a snapshot filled its donors' disks

**Found by** the model tester for storage.

**Cause.** A donor had one pin for all transfers. Every request renewed it at its lowest clock so far, and it overrode the check of the free space.

**Fix.**
- Each transfer has its own pin (`LogPins`), from the clock of its snapshot. It ends when a connection closes without confirming its snapshot, after the replay, or after 30 s without progress.
- No pin holds once the log exceeds the free space. Neither does the node's own `visibleThrough`, which stands still while a donor's TCP port is unreachable.
  A donor whose log starts after its `visibleThrough` sends a snapshot, and then the replay from the log's start.
- A download stops before it fills the receiver's disk. The receiver then deletes `outdated/`, if it has one.

**Failed attempt.** Releasing the pin when the donor's send failed left 138 MB of log at `log_retention_mb=32`. The donor need not notice that the receiver failed, since the rest of a snapshot can fit into buffers. With the confirmation it was 47 MB.

**Tests.** `DiskSpaceTest`: `fetchesThatKeepFailingDoNotPinTheLog`, `donorThatCannotCatchUpLimitsItsLogAndStillPassesOnEveryRow`, `snapshotWithoutRoomStopsEarlyAndTakesTheSpaceOfOutdatedRows`.

**Cost** (reasoned). The bulk protocol is version 2, with one more round trip per snapshot. A resumed snapshot fetches again the slots that the donor's log has passed meanwhile.
