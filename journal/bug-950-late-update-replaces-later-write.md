# Bug 950: an update replaces a write that was sent after its node crashed

**Found by** a model that read the forwarding of updates against promise 1, and confirmed by `LateUpdateTest`.

**How it showed.** With healthy links of 12, 70 and 62 ms, voter c forwards an update to the sequencer b, and crashes 10 ms later. The client then sets the key to 100 at a, and gets `OK`.
The key ended at 7 after a `GETSET`, and at 101 after an `INCR`. The same happened if the client only closed its connection, and if its later write was an update. All eight combinations failed.

**Cause.** A plain write leaves its coordinator only once W voters have reserved its version, so nothing that is sent after a crash can get a lower one.
An update left its voter without a version, and the sequencer stamped it on arrival, 31 ms later. Only a limit of 220 ms on the shard's clock bounded that.

## Options

| Option | Verdict, by reasoning |
|---|---|
| Exempt updates from the promise | `HSET` is the ordinary way to change a price, and clients do not know which commands are updates. |
| The voter stamps the attempt, and the sequencer refuses it behind a higher write | A key with a write every few milliseconds would refuse every attempt from c. |
| The sequencer asks the voter after stamping | One more round trip to c, for the whole batch. |
| **The voter keeps reporting the clock that W voters have reserved, and withdraws the attempts that nobody awaits** | Chosen. |

A report proves that the client still waited when that clock was reserved, so its next write gets a higher version. The sequencer applies an attempt only to changes below the reported clock (`ConfirmationRule`).
That rests on no timing. It also covers a graceful stop and a timeout, which both end the reports for the attempt.

Two exemptions keep a slow region from delaying the others, as in [bug 902](bug-902-slow-region-stops-updates.md). A key that has not changed recently is below the report already.
And increments commute, so a flash sale waits for nothing: a late `INCR` may follow later `INCR`s, but no other write.

## Cost

The expected cost was 19 ms for a contended key. There is none: the sequencer already waits for c's lower writes, and c knows that it has none only once it has heard the same clocks.
These are p50 and maximum in virtual time, in ms, with 1,000 updates/s from three regions. They are the same before and after the fix.

| Traffic on one key | a | b | c |
|---|---|---|---|
| An update every 400 ms | 168, 170 | 157, 165 | 193, 197 |
| Replacements, or increments | 174, 193 | 165, 181 | 200, 218 |
| Increments beside 100 `SET`s a second | 177, 194 | 168, 186 | 203, 223 |

A region beyond 150 ms, whose writes are not awaited, does delay a batch of contended replacements, by at most its round trip or half the time to the first deadline.
While it has attempts in flight, a voter sends an 18-byte record for each heartbeat that it receives. The CPU time was not measured.
