# Bug 1580: one failed send turns UDP segmentation off for good

**Found by** a model that reviewed the design and its libraries. After a route to one peer was unreachable for 0.3 s, a node's sends rose from 534 to 3,650 a second, for all peers and until its restart.

**Cause.** `PeerSocket` took any failure of a segmented send for a lack of support. Netty fails the send for every errno, here `EHOSTUNREACH`.

| Option | Verdict |
| --- | --- |
| Turn it off only for `EIO`, `EINVAL` and `EMSGSIZE`, and retry after a minute | Not built. The errno does not say whether the cause lasts, and each retry on a path without support would lose a group of datagrams. |
| **Send the refused group again singly, and that peer's datagrams too for one second** | Chosen. It needs no errno, and a retry loses nothing. |

**Cost.** A path without support has one failed system call a second. The log no longer mentions it at level INFO.

**Test.** `PeerSocketTest.failedSendSuspendsSegmentationBrieflyAndOnlyForItsPeer`. The finder's script now counts 732 sends a second before the outage, and 778 after it.
No test covers a path that refuses only segmented sends.
