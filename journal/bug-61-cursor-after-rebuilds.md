# K61: a cursor expired when the voters got new disks in turn

**Found by** the model testers for changes and for import: it expired at 23 of 3,600 s.

**Cause.** Only logs answered `CHANGES`, and a rebuilt voter's log starts at its snapshot.

**Fix.** A member whose log was rebuilt or replaced after the cursor first asks its peers for their logs, with `LOGONLY`. If none answers, it scans its rows and tombstones as after a slot move, and continues
in the log from the clock at which the scan began. The server decides this because released Java clients give up once every replica has refused. A purge past the cursor, or a trimmed log, still expires it.

Leaving out the rows with versions below the cursor would be wrong: an entry can be committed long after its stamp.

**Failed attempt.** The first version also relayed the peer's page for a `LOCAL` request, which `ChangesEndToEndTest` caught. Such a request is still refused while a peer has the log.

**Remainder.** The first purge after the last rebuild [can still expire the cursor early](bug-121-rebuilt-feed-late-delete.md).

**Test.** `RebuiltLogChangesTest`.

**Cost** (reasoned). That one pass repeats every key of the shard.
