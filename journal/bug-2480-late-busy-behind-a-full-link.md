# Bug 2480: `BUSY` came late behind a full link

**Found by** a review of the promises that fixes had changed. Release 0.3.0 refuses a queued call within half of its deadline at the latest. The fix of [bug 1901](bug-1901-starved-client-fails-reads.md) allowed a read three quarters.

**How it showed.** On virtual time, with a deadline of 1 s, `BUSY` came after 750 ms. With a read replica it came after up to 1 s, and 1,100 to 2,700 of 32,000 reads got `DEADLINE` instead.

| Cause | Fix |
| --- | --- |
| The limit of three quarters | Half, as for writes |
| A refused read went to the end of the other copy's queue, and waited again. | It goes to the front, and is refused at once if that copy has a backlog too. |
| A read that had waited for a lease in vain went to the end of its queue again. | It goes to the front. |

A link with room for half of the misses answers as many reads as before. In twelve runs with a near cache, none got `DEADLINE`.
The wait counts from the start of the connection's backlog, as in 0.3.0, so a call that is older than that is refused later: at most 76 of 32,000 reads after up to 0.8 s with one copy, and 472 after up to 0.56 s with two.

On real processes, the shortage of bug 1901's script failed 7,400, 11,800 and 16,700 reads, against 18,600 and 19,000 before. The runs' links differed, so that shows no gain. Both builds had [later backlogs](bug-1901-starved-client-fails-reads.md#cost-and-what-stays).

**What failed.** The front of the queue alone left 2,400 late refusals, probably since the second backlog had only just begun.

**Cost,** by reading: a backlog that delays reads for between half and three quarters of their deadline now fails some. So in a burst that a full link needs over half of the deadline for, the last reads get `BUSY`. Release 0.3.0 sent up to 1 MiB of requests at once, and answered them if the deadline sufficed.

**Tests.** `StarvedClientTest.backlogRefusesReadsAfterHalfOfTheirDeadline` and `readThatWaitedInVainForALeaseDoesNotWaitThroughTheBacklogAgain`, which failed without the fix.
