# Bug 1730: one pending entry kept the whole log

**Found by** a model's reading, as a [lead in storage](storage-leads.md).

**How it showed.** In a test of the log, one pending entry kept 4 MB of later segments at a retention of 1 MiB. In a stalled handoff that has no limit, so the disk could fill.

**Cause.** A recovery reads pending entries and reservations from the batch that first listed them, so no segment from that batch on could be deleted.

**Fix.** After each 16 MiB of log, `GroupCommit` lists those that are over 5 s old again, at 256 KiB of entries per batch. A recovery already merges repetitions, as it must after a restart, so no format changes.

**Rejected,** by reasoning: a timer alone. A voter without a quorum would log its pending writes for ever, and so evict the log that cursors need.

**Tests.** `PendingEntryLogTest.pendingEntryMovesToALaterBatchWhileTheLogGrows` fails without the fix. So does `pendingEntryKeepsABoundedPartOfTheLog`, in which the entry keeps under 18 of 100 MiB. `RecoveryTest.pendingEntryThatIsListedAgainReleasesTheEarlierLog` checks the size of the real log. `ReservationTableTest` covers reservations, and `RecoveryTest.retentionBoundsTheLogButKeepsPendingEntries` the deletion. No stalled handoff was run on real processes.

**Cost,** by reasoning. Nothing while entries commit within 5 s.
