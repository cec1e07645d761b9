# Bug 721: the death of a pipe's producer ended the import's job

Found by a model, on real processes. It is a remainder of [503](bug-503-piped-import-starts-over.md). **Fixed, where the cut can be seen.**

**Symptom.** The producer dies inside a row. The import reports a bad row, and the same pipeline then starts at the first row, above live writes.

**Cause.** Bad rows do not stop an import, so it reached the end of its input and deleted its record.

**Fix.** A pipe that had a bad row and ends inside a line keeps its record. Keeping it after any bad row would refuse the next day's feed, whose rows differ.

**Limit.** A cut between rows, or inside an unquoted last CSV cell, gives a valid input ([38](bug-38-truncated-export-is-imported.md)).

**Test.** `failed_producer_ends_import_job.py`.
