# Bug 109: an import that spanned an upgrade started over

**Found by** a model tester of operator procedures. An import of 72d2396 was interrupted, and run again with 9bc03b84. It overwrote 100 of 100 later changes, with exit code 0.

**Cause.** The checkpoint's identity includes a description of the options, whose text had changed. Any mismatch meant a start at the first row.

**Fix.** The file is compared apart from the options. An earlier release's checkpoint of the same file gets an error, and so does an interrupted run with other options.
Only `--restart` then starts over.

**The old tool.** That of 72d2396 takes a purge bound for a later write. Resumed against an upgraded cluster that had purged, it left out 18,041 of 20,000 rows in the tester's run.
Nodes must report that bound, or sessions would see versions go backwards: after the purge, an unwritten key cannot be told from one whose delete the session has read.
Its reads are those of any program on that release's Java client, so refusing it seemed impossible. Nodes now [refuse its first scan](bug-1642-earlier-import-skips-rows.md).

**Tests.** `CheckpointFileTest`: `refusesTheCheckpointOfAnEarlierRelease` and `refusesOtherOptionsForAnInterruptedRun`.

**Cost.** Changing the options of an interrupted run needs `--restart`.
