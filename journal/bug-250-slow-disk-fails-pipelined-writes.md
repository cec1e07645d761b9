# Bug 250: a slow disk kept failing pipelined writes of one key

**Found by** the model tester of recorded histories.

**How it showed.** With 450 ms per flush at one voter, 122 of 600 pipelined `SET`s of one key got `UNAVAILABLE`. With distinct keys, none did.

**Cause.** Such writes overlap in the local replica, and overlapping writes cannot be forwarded in order.

**Fix.** After a refusal on a slow disk, a key's writes run one at a time, until a local write succeeds on a fast disk. Doing so for every slow flush was rejected: if all disks take 60 ms, a pipeline would fall to a few writes per second.
The writes that overlap at the first refusal [still fail](bug-80-slow-disk-fails-requests.md).

**Cost,** by reasoning. Meanwhile such a pipeline is as slow as a forwarded one.

**Test.** `KnownIssuesEndToEndTest` runs `reproductions/pipelined_writes_fail_on_stalled_disk.py`.
