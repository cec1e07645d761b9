# Bug 77: the catch-up with read replicas never finished (open)

**Found by** the project's own runs.

**How it showed.** One try failed 270,961 requests.

**Cause and fix.** Not examined yet, and not run again since 9bc03b84.

**Test.** `./currant bench scenarios/catch-up-read-replica.yaml`, which needs 90 GB. It depends on the machine's load, so CI does not run it.
