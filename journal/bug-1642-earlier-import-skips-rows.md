# Bug 1642: the import of an earlier release skipped rows

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** An import of 0.2.0 was killed and resumed against a newer cluster. It took 100 expiries for later writes, left out those rows, and exited with 0. The tool of 72d2396 does so after a purge ([109](bug-109-upgrade-restarts-import.md)), and that of 0.3.0 after an update ([1501](bug-1501-import-takes-update-for-a-write.md)).

**Cause.** The fixes are in the tool, and nodes accepted every release's tool.

## Options

| Option | Verdict |
| --- | --- |
| Refuse the read that settles a row, if the key was updated or rewritten | Breaks the fewest imports. But it looks like an application's quorum read, and would add a test to the read path. |
| **Refuse requests that only those tools send** | Chosen (`EarlierImport`). |

- Up to 0.2.0, a run fetches its version bounds with a scan of one row, without attributes, at confidence 1 and with a deadline of 10 s. That is always refused.
- 0.2.0 and 0.3.0 store checkpoints with plain writes, where later tools use `IFVERSION`. That is refused from feature level 3 on, so the tool of 0.3.0 works while a cluster can still go back. A resumed run fails before it confirms a skipped row, and the new tool can resume its job.

On real processes, the imports of 0.2.0 and 0.3.0 got the error and wrote nothing, and their exports worked. The two older tools were only read.

**Cost.** Imports that would have been right fail too, until their host is upgraded. A plain write compares its key's first byte once more.

**What stays.** Below level 3, the tool of 0.3.0 still has bug 1501, and a run of 0.2.0 can resume if it needs no further segment.

**Test.** `EarlierExportTest.earlierImportsAreRefused`. It replaces the expected failure of bug 109 in `PurgeFaultTest`.
