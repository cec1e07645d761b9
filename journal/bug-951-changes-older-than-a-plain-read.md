# Bug 951: `CHANGES` returned an older row than an earlier `GET`

**Found by** seed 20270000 at 34eec040, as `REGION_ORDER`.

**How it showed.** At 2 of 2, voter a coordinated a write, and its row store became backlogged before it had applied b's vote. The write was committed at b, where a `GET` returned it.
270 ms later, `CHANGES` at a returned the previous value. The write ended with `UNKNOWN`, so no acknowledged write was missed, and a later pass had it.

**Cause.** `CHANGES` turned off both waits of a read without a token. It need not wait for a row's due time, but it must wait for a pending entry that another copy may have returned.

**Wrong guess.** The check looked too strict, because `TOKENLESS_ORDER` exempted `CHANGES` and `REGION_ORDER` did not. But the docs list the cases in which such reads go backwards, and this was none.

**Fix.** `CHANGES` without a token keeps the second wait, also through a forwarding node. `TOKENLESS_ORDER` now binds it too.

**Cost.** Like a scan, it gets `DEADLINE` while a node cannot learn whether a write was committed. With a token, as from the Java client, nothing changes.

**Test.** `RequestFaultTest.changesAreNotOlderThanAnEarlierPlainRead`; both cases failed before the fix.
