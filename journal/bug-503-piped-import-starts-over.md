# Bug 503: a piped import started over

**How it showed.** The help and the docs said to run an interrupted command again. For a pipe, that run started at the first row, and replaced the writes made since.

**Cause.** A checkpoint was named after a file's path and checked by its digest. A pipe has neither, so it had no checkpoint.

**Fix.** A pipe has a [job record](import-job-records.md), which a rerun finds by the first key and checks by the digest of the rows. If the rows differ, the rerun stops.

**Tests.** `testing/reproductions/rerun_elsewhere_starts_over.py --pipe` loses its live write at e6180f52. `ImportJobTest` covers a cut pipe, changed rows, and a switch between a file and a pipe.

**Cost.** After an unfinished piped import, other rows with the same first key need `--restart` once.
