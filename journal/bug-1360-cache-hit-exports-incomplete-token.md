# Bug 1360: a near-cache hit exports a token that does not cover a read replica's row

Fixed. It broke promise 4: a session went backwards. A model found it by reading the fix of [bug 1250](bug-1250-shared-remote-row-is-not-covered.md). Release 0.2.0 has the same merge; it was not run.

## Symptom
Voter `c0` is paused while a key is written. A user reads the key at `c0-r1` through one Java client, and then through a second one, with the token in a cookie. That fills the second client's near cache.
Another user gets the new value there as a hit, and exports a token. When `c0` resumes, `CGET key FALLBACK 5 SESSION token` returns the old value.

| `cache_hit_exports_incomplete_token.py` | Entries `a`, `b`, `c` of the exported token | The read at `c0` |
|---|---|---|
| `c0` resumes in a cut, two runs | 0, 0, current | The old value |
| `--no-cut`: the pause is the only fault | 0, 0, current | The old value |
| `--move`: no read replica, and the key's slot moves to `c1` during the pause; two runs | 0, 0, current | The old value |
| `--control`: no token is imported | Commit clock, commit clock, current | `DEADLINE` |

## Cause
A read replica raises every entry of a token to the row's commit clock, because its voter does not check the region's own entry. On a connection with leases, it also raises that entry to its current clock.
The cookie already has the commit clock in every entry, so `VersionTracker.recordToken` merges only the region's entry into the client's token. It then tests only that entry, and lets the row be cached.
A session with a hit exports the client's token, which so has nothing that the voter checks.

Any reply that no imported token hides repairs the client's token, if its commit clock is as high. So a busy client shows the bug rarely.

## From the code, not from a run
- The start clock of a replaced node is in another region's entry too, like the fence clock that `--move` shows to be hidden.
- The session need not leave the client: its own reads carry the same token once the version is forgotten or has been missed.

## Fix
A reply is now shared only if the client's token covers all of its entries. A clock above the session's own token comes from a node, so the client's highest clock is real. If no entry of the reply exceeds it, the whole reply is merged, hidden entries included. Otherwise its rows are neither cached nor shared.
A forged token can so raise an entry only to a clock that some node has reached. The client no longer needs to know which entry holds the answering node's clock, which also covers reading regions.

Capping the hidden entries at the answering node's clock was rejected on paper: a move's fence clock can come from a source whose clock is ahead.

## Test
`VersionTrackerTest`. The script needs a hit within a lease of 12 ms, so `./currant test` does not run it.
The finder ran it on the fix, with and without `--move`: both tokens had the hidden entries, and `c0` replied `DEADLINE`.
