# Bug 72: requests fail during a reshard (open)

**Found by** the project's own runs.

**How it showed.** On idle cores and without a fault, 0.16% of requests failed, and read p99 was 334 ms. Another 55,953 items failed before the first move.

**Cause and fix.** Not examined yet, and not run again since 9bc03b84.

**Test.** `./currant bench scenarios/reshard.yaml`. It depends on the machine's load, so CI does not run it.
