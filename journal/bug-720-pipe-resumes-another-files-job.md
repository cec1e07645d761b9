# Bug 720: a pipe resumed the job of another file

Found by a model, on real processes, in the unreleased [job records](import-job-records.md). **Fixed.**

**Symptom.** A malformed line ends the import of a file, and a corrected copy is imported. A later pipe of the corrected rows resumed the first file's job: it skipped 500 of 3,000 rows and exited with 0, or it overwrote live writes.

**Cause.** The index row of a first key named one job, and the oldest job kept it.

**Fix.** The row lists every unfinished job with that first key. A pipe that matches several is refused. A new file removes the jobs that an input error has ended, which their own content still finds.
Giving the row to the newest job was the first idea. That moves the bug to a pipe of the older file, which `otherFileWithTheSameFirstKeyLeavesTheJobAlone` covers.

**Tests.** `ImportJobTest.pipeIgnoresAMalformedFileThatAnotherHasFollowed` and `stopsIfAPipeMatchesTwoInterruptedFiles`; all three cases failed before the fix.

## Bug 726

The same model found the reverse: a pipe with `--restart` deleted the job of an interrupted file with the same first key, whose rerun then started over above live writes.
The pipe now only takes that job out of the first key's row. While both jobs are unfinished, the file matches two and is refused. The test is `restartedPipeLeavesTheJobOfAFile`.
