# Bug 20: a checkpoint was applied to a changed file

**Found by** a model tester of import and backup. A file was replaced by one of the same size and modification time. The import resumed, and the first rows kept their old values.

**Cause.** Size and time were the file's identity.

**Fix.** The identity is the content's SHA-256. A file that was only touched or copied into place now resumes, where it used to start over and overwrite later writes.
The inode and change time would have been free, but would start over after a `chmod`.

**Test.** `CheckpointFileTest.identifiesTheInputByItsContent`.

**Cost.** Each run reads a regular file once more before its first row.
