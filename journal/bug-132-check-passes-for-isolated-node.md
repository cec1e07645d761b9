# Bug 132: `cluster status --check` passed for a node that was cut off

**Found by** the review of the documents: contradiction 9 of the list of promises.

**How it showed.** docs/deployment.md tells operators to wait for `--check` before they stop the next voter. It exited with 0 while a voter heard no peer, so that the next stop left the shard without a quorum.

**Cause.** The check used only `PING`, which an isolated node answers.

**Fix.** It also fails if a node does not hear every voter of its shard, and names that node. One cut link is enough, since stopping the third voter then ends all writes. The model tester of the fix showed the same with a hung disk, so it also fails on `INFO`'s `disk_stalled`.

**Test.** `OperationsEndToEndTest.isolatedNodeIsHealthyButNotReady`.

**Cost.** None: the command already fetched `INFO`.
