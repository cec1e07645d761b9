# Bug 79: goodput falls in overload (open)

**Found by** the project's own runs.

**How it showed.** Goodput was 75%, and 32% on busy cores, where 80% is required. With a near cache, expired leases made up to 60% of requests fail.

**Cause and fix.** Not examined yet, and not run again since 9bc03b84.

**Test.** `benchmarks/overload/writes.sh` and `./currant bench scenarios/overload.yaml`. They depend on the machine's load, so CI does not run them.
