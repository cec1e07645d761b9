# Bug 452: two kinds of standard input failed

**Found by** the model tester of the operator's tools.

**How it showed.** `import -` of an unlinked file, such as a large here-document, failed with "No such file or directory". `restore /dev/stdin < FILE` failed with "Bad file descriptor".

**Cause.** `CheckpointFile` needed the input's real path. `ProgressDisplay` closed descriptor 0 after the first of a restore's three passes.

**Fix.** An unlinked file's checkpoint is named after its SHA-256, so different here-documents share none. Descriptor 0 stays open, and each pass over a backup starts at offset 0.

**Test.** `TransferEndToEndTest.importAndRestoreReadUnlinkedFilesFromStandardInput`.

**Cost.** None.
