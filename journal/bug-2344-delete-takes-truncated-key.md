# Bug 2344: `delete -` deleted a key that was never listed

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** The producer of a key list was killed, and its output ended inside a key. The command deleted that prefix, which was another key, and exited with 0.

**Cause.** A last line without a line ending counted as complete.

**Fix.** `LastKeyCheck` withholds the last key of a pipe with lines or CSV that ends inside a line. The command exits with 2 and keeps its record, so a rerun resumes.

**Test.** `LastKeyCheckTest`.

**Cost.** A complete pipe without a final line ending needs one now. `import` still accepts such CSV, as RFC 4180 allows, so [721](import-after-an-unseen-end.md) stays.
