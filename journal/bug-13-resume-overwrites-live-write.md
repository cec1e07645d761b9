# Bug 13: a resumed import undid writes behind a stalled row

**Found by** a model tester of import and backup. One of two shards' nodes paused for 4 s, and the import was interrupted and resumed: 20 of 20 live changes were undone.

**Cause.** The checkpoint's confirmed count stopped at the paused shard's first row, while its version bound followed the other shard's commits past the live writes.

**Fix.** Under [the rule of bug 12](bug-12-import-resends-committed-row.md), bounds change only when every row is settled.

**Test.** `ImporterTest.rerunKeepsLiveWriteBehindAStalledRow`. The tester's case now undoes 0 of 20.

**Cost.** As for bug 12.
