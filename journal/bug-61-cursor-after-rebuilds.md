# K61: a cursor expired when the voters got new disks in turn

**Found by** the model testers for changes and for import: it expired at 23 of 3,600 s.

**Cause.** Only logs answered `CHANGES`, and a rebuilt voter's log starts at its snapshot.

**Fix.** A member whose log was rebuilt or replaced after the cursor first asks its peers for their logs, with `LOGONLY`. If none answers, it scans its rows and tombstones as after a slot move, and continues
in the log from the clock at which the scan began. The server decides this because released Java clients give up once every replica has refused. A purge past the cursor, or a trimmed log, still expires it.

Leaving out the rows with versions below the cursor would be wrong: an entry can be committed long after its stamp.

**Failed attempt.** The first version also relayed the peer's page for a `LOCAL` request, which `ChangesEndToEndTest` caught. Such a request is still refused while a peer has the log.

**Second cause.** The first purge after the last rebuild [still expired the cursor](bug-121-rebuilt-feed-late-delete.md), since its reader clock was the time of the first rebuild. The proposer now abandons a round whose reader clock is younger than the retention, less a 32nd of it or 1 s: voters record commit times no more exactly. It does so for at most one retention [in which no voter is absent](bug-430-deferral-ends-in-an-outage.md).

**Test.** `RebuiltLogChangesTest`; `PurgeFaultTest.readerClockIsARetentionOldAfterEveryVoterWasRebuilt`.

**Cost** (reasoned). That one pass repeats every key of the shard. After all voters have restarted, tombstones stay for up to one more retention.
