# Bug 2061: a pipeline of `DEL`s of large values gets `BUSY` (fixed)

**Found by** a model that tested the fix of [bug 1723](bug-1723-concurrent-deletes-both-count.md), which caused it. No release had it.

**How it showed.** On an idle cluster, 74 to 83% of 600 pipelined `DEL`s of 100 KB values got `BUSY`. `UNLINK` failed none.

**Cause.** `DEL` had become an atomic update, so the sequencer loaded each value, and charged for a result of that size.

**A failed attempt.** Commit f1b0b69d exempted a delete from those charges. None got `BUSY` then, but 159 got `UNKNOWN` on cold nodes, and the limit on loaded rows remained.

**Fix.** `DEL` is a plain write again, as `UNLINK` is, and loads no value. The exemption is removed.

**Test.** `DeleteCountTest.deletesOfLargeValuesTakeNoRoomInTheStreams`, which failed while `DEL` was an update without that exemption.
