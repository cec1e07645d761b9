# Bug 722: W old disks lose writes, and keep their generation (open)

**Found by** a model tester, who put back two old data directories, and started the third voter empty. It exceeds the assumption on disks.

**Effect.** `GENERATION` is unchanged, so neither an import nor a read replica notices the loss.

**Cause.** An old disk looks like one that lost power. Only a voter with an empty or damaged disk records a loss, and only while W voters are recovering. Here the old disks vote first.

**No fix was tried.** With three old disks nothing shows the loss. With two, they could record one on seeing the empty peer, but then every reboot beside a wiped voter would rebuild the read replicas and stop imports.
The runbook says to put back one directory only.

**Test.** `GenerationTest.knownIssueWriteQuorumOfOldDisksKeepsItsGeneration`.
