# Bug 250: a slow disk kept failing pipelined writes of one key

**Found by** the model tester of recorded histories.

**How it showed.** With 450 ms per flush at one voter, 122 of 600 pipelined `SET`s of one key got `UNAVAILABLE`. With distinct keys, none did.

**Cause.** Such writes overlap in the local replica, and overlapping writes cannot be forwarded in order.

**First fix.** After a refusal on a slow disk, a key's writes run one at a time, until a local write succeeds 2 s after the last one. A first version waited for a fast disk. The next model tester showed that disks of 60 ms then kept a pipeline at five writes per second for good.
The writes that overlapped at the first refusal still failed.

**Fix.** Refused writes return to their [lane](key-lanes.md), and are forwarded in order once none runs. That replaced the first fix and its timer. With `--first-refusal`, 0 of 20 writes are refused; 20 of 20 were.

**Test.** `KnownIssuesEndToEndTest` runs `testing/reproductions/pipelined_writes_fail_on_stalled_disk.py`, also with `--recovered` and `--first-refusal`.
