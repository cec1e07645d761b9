# Bug 78: requests fail when a link heals (open)

**Found by** the project's own runs.

**How it showed.** After a cut of 10 s on busy cores, 267 writes got `UNKNOWN` and 138 reads `DEADLINE`.

**Cause and fix.** Not examined yet, and not run again since 9bc03b84.

**Test.** `promise-check/run`; see [its record](promise-check.md). It depends on the machine's load, so CI does not run it.
