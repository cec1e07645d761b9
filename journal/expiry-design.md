# Expiry without a write for each key

[The first design](expiry.md) made each deadline final by a rewrite of its row, 90 ms plus three round trips early. Models that tested release 0.3.0 found four bugs with that cause.

| Bug | How it showed |
|---|---|
| [903](bug-903-renewal-before-deadline-loses-key.md) | A renewal in the last 300 ms was lost. A rate limiter's `INCR` recreated its counter without a TTL. |
| 1545 | When 50,000 keys shared a deadline, few became final in time. Each read waited for its own rewrite, and nearly all pages failed for 15 s. |
| 1544 | With the central voter dead, every rewrite counted as late, so `RewriteWindow` shrank. The sweeper fell behind by 1 s a second, and up to half of the reads failed. |
| [1548](bug-1548-expired-key-blocks-backup.md) | Without a write quorum, one expired key failed a backup. It has a fix of its own. |

The aim: a read of an expired key needs no rewrite, and a renewal succeeds if it is sent one update's latency before the deadline.

## Options

Only the last was built. The other verdicts are by reasoning.

| Option | Verdict |
|---|---|
| A larger window, or newest request first | Reads stay limited to the rate of rewrites, about 10,000 a second. |
| Finalize only the keys that are being read | Fixes 903 for locks, and makes 1545 worse. |
| Finalize many keys in one round | A million keys still take seconds, so their deadlines would be final for that long. |
| Voters refuse a renewal's result after the deadline | The next round must take a result with one known vote as its base, since an unasked voter may have voted too. It cannot tell that from a result that readers have ruled out. Unsafe. |
| One replicated record per shard: all deadlines up to T are final | Durable and replicated like any row. But each read of a key with a deadline would also be a gated read of that record, which must be written a write's latency early. It still has to learn of the renewals that were reserved before it. |
| Store the deadline in the shard's time when the row is written | After a step of that time, a row cannot show whether it expired before the step or must live on. That needs the same state per shard as the last option. |
| **Watermarks carry a promise, and voters announce renewals** | Chosen. |

## The design

- **Promise.** With each watermark, a voter sends a clock F: the shard's time at the end of its hold.
- **Bound.** Each member keeps P, the highest such clock that any voter may have promised. It travels with watermarks, quorum replies, grants, the votes for a move's steps, and the head of a stream. P *covers* a row whose version is at most its deadline D, if D is at most P.
- **Sequencer.** It treats a covered base as one with a final deadline: updates wait for D, and find the key missing. If the base has another deadline, the reservation is marked as a *renewal*. An unmarked round whose base turns out to need the mark is refused and repeated.
- **Announcement.** A voter that grants a renewal appends the key and the version to all its streams, and lists it at the head of a new stream while it holds the reservation. A member keeps an announcement until the key's row has reached that version.
- **Read.** D is final if max(W, N-W+1) voters have promised it, and no announcement lies above the row. From there on, the read treats the row as it does a final one. It never returns the value of a covered row once the shard's time may have reached D.

Voters promise only once their shard has had a deadline, and only while the shard's time is within 20 ms of the Unix time, so that D needs no conversion. Otherwise P stands still, and the first design applies to later deadlines.

## Why it is safe

**No renewal commits after a read has said "missing" (EX3, EX4).** A renewal needs W grants, and the reader has N-W+1 promises. Take a voter in both. If it promised D before its grant, the grant carried P ≥ D, and the sequencer extended nothing. If it granted first, the announcement preceded the promise in its stream, and the reader waits.
A reservation that ended before the stream began has a visible row, which the reader fetched before it trusted the stream. So a reader takes the promises *before* the row. It takes the announcements after it, and reads again if one was removed meanwhile.

**Two sequencers.** The argument names no sequencer. A result that builds on an uncommitted renewal has a higher version, so the row stays blocked until one of them is visible.

**No read returns the value afterwards (EX4, G30).** The instant is that of the first design: W voters' times have reached D. A gated read hears one of the W that promised, by a watermark or a quorum reply, and so knows P ≥ D.
That needs every watermark that is still valid to carry such a P. So a voter that begins to promise raises P first, and F only once its earlier watermarks have ended.
That wait was one `max_hold_ms` at first, during which the sweeper made deadlines final by rewrites. So a shard's first keys had bugs 903 and 1545. The sweeper now leaves them to the promises that are about to begin, and a row of a bulk write also starts those.

**Sessions (G7).** The token of "missing" is the reader's current clock, which is above the packets that carried the promises. A copy that covers the token has a later packet of one of those voters, and so P ≥ D. It takes a covered deadline below the token for passed.

**The version of an expired row (EX5)** is its version plus 1, as before. That was unique because only results could expire. Now voters with even and odd indexes stamp in alternate periods of 4 µs (`StampZones`), so no write has that version either.
A write of release 0.3.0 could, if it committed only after the upgrade was finalized and the other row had expired.

**Restarts.** Each voter logs a *limit*, one second ahead and renewed about every 200 ms, and promises nothing beyond the durable one. A restart takes it as P. Recovered reservations all count as renewals. A wiped voter gets P from its donors, and logs it before it votes; W promises outlast W-1 disks.
The limit can be a second ahead of what was promised. The server's restart delay outlasts that; without it, keys would be final that much early.

**Stepped clocks (EX2, EX3).** After a step back, P stands still, and covered rows stay expired. A row that is written later has a version above its deadline, or a deadline above P, and is not covered. The exception is a write within about a round trip of the step whose TTL equals the step within one hold: it expires by the old time.
One wrong clock of three moves no deadline clock, and so nothing here.

**Moves.** A reader uses no promise from after it learned that the slot is closed. The closing votes carry P, so the proposer's P bounds every deadline that was treated as final. The proposal waits until that time, and gives it to the destination, where it is final for those slots (`ExpiryHistory`).
The destination uses its own promises only after it has opened the slots. If its time leads, its P may be from before a step back, and would expire the moved rows early. It then reports a *floor*, and its P applies to the slots only above that.

**Read replicas** get the promises and announcements in their streams. They forward a read to the voter only after 100 ms without a decision, or if the row is not covered.

**Cuts (FB4).** An isolated copy gets no further promises. It answers for the deadlines up to one hold after the cut, instead of 300 ms, and for all earlier ones, which formerly needed their rewrite.

**The upgrade.** Below feature level 3, P is 0, and every packet, record and control row has its old bytes. A reservation in the old format is a renewal. A voter announces those that it holds when it reaches the level, one hold before its first promise.

**Waits (EX7).** A watermark that proves a read current also promises the time of that read, so only a key with a renewal in progress waits longer than the clock error. After 100 ms, the read asks for a rewrite.

## The last 150 ms (EX1, EX6)

With only the above, `PERSIST` at the sequencer of an idle shard succeeded 160 ms before the deadline and failed at 140 ms, at a latency of 168 ms. That meets the aim. But 9 of 10 rate limiters still lost their TTL within 12 s. Two rules followed (`NearDeadlines`).

- A key's only batch skips the wait for the voters' lower writes, if the deadline would be promised meanwhile. The price: a concurrent plain write of that key from a far region can get `UNKNOWN`.
- A `SET NX` that finds [a counter](bug-1751-set-nx-delays-a-renewal.md) within 90 ms plus three round trips of its deadline waits for that deadline. The race between it and the following `INCR` exists in Valkey too, but there it lasts one round trip of the client. The price: such a `SET NX` replies up to that much later.

| Region | Succeeded from, before the rules | After | Latency of those renewals, before and after |
|---|---|---|---|
| b, the sequencer | 160 ms | 80 ms | 168, 101 ms |
| a | 160 ms | 100 ms | 175, 108 ms |
| c | 200 ms | 120 ms | 204, 129 ms |

These are real nodes at round trips of 12, 70 and 62 ms, with two trials at each step of 20 ms. The rest of the window cannot go: a copy that says "missing" at the deadline without asking must know of every renewal one link delay earlier.

## Measurements

One run each, with three voters and the load on four shared vCPUs. The figures for 0.3.0 are the testers', partly on eight cores.

| Case | 0.3.0 | Now |
|---|---|---|
| 50,000 keys at one deadline; pages of 20 keys | 5,763 of 8,000 pages failed | None of 8,000 |
| 600,000 keys at one deadline; 30,000 reads/s | 85% failed | None of 659,979; the slowest took 39 ms |
| 5,000 expiries/s; the sequencer is killed | 30 to 53% of the reads failed; the lag grew | None failed; no lag |
| Rate limiters without a TTL after 12 s | 10 of 10 | 0 of 10 |

For 1544, the sweeper also counts a rewrite as late only after two more round trips to the live quorum. It now writes each key once instead of twice.

**Seeds.** The generator's seeds were altered to have 16 expiring keys each, and often a step of all wall clocks. Of 1,700 on earlier versions, 4 failed: two led to the fixes below, and two to corrections of the check.
Of 1,100 on the final code, 2 failed. One is the last item under "What stays". In the other, 8% of the requests failed, as they do with that seed at feature level 2. The default seeds 1 to 200 pass.

**Faults on real nodes.** Under 200 expiring writes a second, two mirrors and repeated scans were compared with the deadlines: in one run with a reshard, and in one with two kills, a pause and a cut. No key was missing early or present late. Some requests failed during the faults and the move.

**More keys.** Two later runs had about 860,000 keys at one deadline, and 7,000 reads/s at each live voter: none of 356,769 reads failed, and none of 237,981 with the sequencer dead.
With that voter dead, the slowest read of each second from the deadline on took 11 to 42 ms, and 26 to 168 ms before it. With all three it took 23 to 155 ms, and 41 to 157 ms before. So on four shared vCPUs the deadline does not stand out, and a p99 of 10 ms cannot be judged.

Not measured: a million keys under a shard's peak reads with cores for each node, and the CPU time of announcements.

**Cost**, by reasoning. 16 bytes in each watermark, 8 in each quorum reply and 9 before each grant. 1 KB of log about five times a second. An update of a key with a deadline adds a record from each voter to each member. A read of a row with a deadline takes one more comparison and a lookup of its slot's range.

## Other findings

- **A stopped clock.** A read whose `CLOCK` showed lost time could pass the gate by a long hold, and judge the deadline without that time. A seed found it; it is the second case of [bug 1303](bug-1303-link-changes-hide-a-peers-stop.md), by its description. The lost time now counts as a token does.
- **The time of an update.** A deadline that was not final was compared with the time of the evaluation. A write above the update's version could have replaced the row before then, so `SET NX` could succeed on a key that was never missing. The update's version now decides. Found by reading.
- **A lagging shard.** A read replica returned a covered row's value 45 ms after its deadline, in a shard whose time lagged after restarts. A read now also compares such a deadline with the Unix time, and waits for the shard's time. The seed took another course after an unrelated change, so only a scripted test shows this fix.
- **A wrong first version.** After a step back and a restart, a covered row was not final, since the new processes had promised nothing. The sweeper refused its rewrite, since the Unix time was before the deadline, and reads failed. It now goes by the bound.
- **The simulation's check.** Half of the seeds with expiring keys now restart a node only after the server's delay. If their wall clocks agree, no deadline may pass early, also with restarts and moves; that case had no bound for final deadlines.
  The lower bound of a read now includes a step back of the wall clocks during that read; a seed had failed on a row that was written after such a step.
  Its exemptions for quick restarts and moves went with [bug 1301](bug-1301-clock-step-expires-final-rows-early.md).

## What stays

1. **A shard whose time is not the Unix time** uses the first design, with 903 and 1545. A step of the wall clocks by a second causes that for half an hour. `ExpiryPromiseTest.knownIssueLeadingShardLosesARenewalOneUpdateLatencyBeforeTheDeadline` shows it.
   The next step is a bound that is a pair of a shard clock and a Unix time, for rows up to that version and deadline, with the lead fixed between steps. All copies must then agree on the lead. It shrinks by 20 ms every 40 s, so each shard, and each moved slot, would keep a list of such bounds until their rows have tombstones. That was not built, and so the first design cannot be deleted.
2. **Tombstones** still take a round each, at about 10,000 a second. That delays only the end of a feed's pass, and the space. After a step back, a covered row gets its tombstone only when the Unix time reaches its deadline again, so the feed shows that expiry late.
3. **A key that expires during a handoff** still waits for it ([bug 970](bug-970-overdue-row-waits-for-a-handoff.md)). A closed slot takes no update, so the proposal could carry a later bound.
4. **A voter that hears no majority** stops after 0.5 s. If most wall clocks step back within that time, its bound is up to that much too high.
5. **The deadline clock of a read replica** was 46 ms late in one altered seed, a second after its start, with two voters 56 ms apart and a leading shard. It returned a value 42 ms after the deadline. The row was not covered, so the first design applied. This belongs to [bug 1384](bug-1384-open-seeds.md), and was not traced. After the fix of [bug 2404](bug-2404-slightly-wrong-clock-moves-expiry.md), 20 scripted variants with such clocks and a restarted read replica returned no value more than 1 ms late.

**Tests.** `ExpiryPromiseTest`, `HandoffExpiryTest`, `StampZonesTest`, and five planted bugs, which they catch.
