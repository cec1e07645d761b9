# Bug 1544: expiry fell behind while the central voter was down

**Found by** a model that tested release 0.3.0 on real processes.

**How it showed.** 5,000 keys expired each second, and the sequencer was killed. Expiry then fell behind by 1 s a second, and up to half of the reads failed.

**Cause.** The remaining quorum had a longer round trip, so the sweeper counted every rewrite as late, and shrank its window. Each read of an overdue key waited for its rewrite.

**Fix.** The limit follows the live quorum's round trip, and [reads need no rewrite](expiry-design.md). That page has the figures, the cost and the tests.
