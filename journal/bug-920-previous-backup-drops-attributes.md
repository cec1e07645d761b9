# Bug 920: the previous release's backup omits deadlines and sequence numbers

**Found by** a model as tester, from the statement in `docs/upgrades.md` that tools can be upgraded after the nodes. **Open.**

**How it shows.** After `SET price 5 EX 1000` and `CSET offer new SEQUENCE 5`, `backup` of release 0.2.0 exits with 0. This release's `restore --compare-only` then reports that both keys differ.
So a restored price would never expire, and a restored offer would accept an old sequence number. Both runs at 34eec040 showed it; this release's `backup` passes.
If the cluster has a hash, the old tool fails after 60 s with a protocol error.

**Cause.** `CSCAN ... WITHVALUES` returns attributes only with `MAXVALUE`, which the old tool does not send.

**Options.** Require the tools' upgrade before `cluster finalize-upgrade`, or refuse such a row to a tagged scan without `MAXVALUE`. The second also fails other scans of earlier Java clients.

**Test.** [The script](../testing/reproductions/previous_backup_drops_attributes.py) needs a build of 0.2.0, so `./currant test` does not run it.
