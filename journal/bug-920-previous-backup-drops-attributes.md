# Bug 920: the previous release's backup omits deadlines and sequence numbers

**Found by** a model as tester, from the statement in `docs/upgrades.md` that tools can be upgraded after the nodes.

**How it shows.** After `SET price 5 EX 1000` and `CSET offer new SEQUENCE 5`, `backup` of release 0.2.0 exits with 0. This release's `restore --compare-only` then reports that both keys differ.
So a restored price would never expire, and a restored offer would accept an old sequence number. Both runs at 34eec040 showed it; this release's `backup` passes.
If the cluster has a hash, the old tool fails after 60 s with a protocol error.

**Cause.** `CSCAN ... WITHVALUES` returns attributes only with `MAXVALUE`, which the old tool does not send.

**Options.** The old tool sends no name, and uses the same Java client as applications.

| Option | Verdict |
|---|---|
| Only document that tools come first | A forgotten cron job still loses data silently. |
| Put the attributes into the value | The old `restore` and every old program would take them for data. |
| Refuse such a row to every tagged scan without `MAXVALUE` | One team's first TTL would break another team's scans. |
| **Refuse it to requests with the tools' options: tagged, no `MAXVALUE`, confidence 1 and 10,000 rows** | Chosen, in `EarlierExport`. |

Released tools cannot change, and 72d2396, 9bc03b84, e6180f52 and 0.2.0 all send those options, so none is missed. An earlier program with the same options is refused too; the changelog says so.
The rule also covers `export --since`, a deleted key that keeps a sequence number, and hashes, which now fail at once. A counter has no attributes, and is still exported.

**Test.** `EarlierExportTest` sends the tools' requests to an owner and through a forwarder; all four cases failed before the fix.
[The script](../testing/reproductions/previous_backup_drops_attributes.py) runs the real tool. It needs a build of 0.2.0, so `./currant test` does not run it.
