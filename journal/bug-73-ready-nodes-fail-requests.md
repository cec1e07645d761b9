# Bug 73: many nodes fail requests after reporting ready (open)

**Found by** the project's own runs.

**How it showed.** On idle cores, 59,828 items failed before the measurement.

**Cause and fix.** Not examined yet, and not run again since 9bc03b84.

**Test.** `./currant bench scenarios/many-nodes.yaml --seed 1 --duration-s 56`. It depends on the machine's load, so CI does not run it.
