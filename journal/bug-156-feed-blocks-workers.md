# Bug 156: on a stalled disk, CHANGES blocked the node's scans

**Found by** the model tester for recorded histories. With `fdatasync` hung at one voter, two `CHANGES` failed at their deadline of 10 s, and a `CSCAN` with a deadline of 200 ms took 9.5 s.

**Cause.** A page waited for a log flush on one of the two worker threads, until its deadline. No time was left to forward it, and a queued scan had no timer.

**Fix.** The wait takes no thread. It ends after half of the remaining time, or after 1 s if the page can be forwarded. A page or scan that no worker has started by its deadline gets `DEADLINE`, at most 100 ms late. One that has started is not interrupted.

**Test.** `BlockingTasksTest`. The forwarding was checked only with the tester's script.

**Cost** (reasoned). A timer per page. If all disks are slow, `CHANGES` needs a longer deadline than before, as writes do.
