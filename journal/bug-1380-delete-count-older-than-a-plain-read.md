# Bug 1380: `DEL` returned 0 for a key that an earlier `GET` had found

**Found by** seeds 50004778 and 50009656 at b3d50866, as `REGION_ORDER`: 2 of 8,000 seeds.

**How it showed.** In the first seed, at 2 of 2 and `ack_hold=off`, a `GET` returned a value whose write was not acknowledged yet. A `DEL` that was sent after that reply read the key's previous tombstone.
It deleted the value and returned 0. No acknowledged write was missed, and the delete took effect.

**Cause.** The same as in [bug 951](bug-951-changes-older-than-a-plain-read.md), whose fix left `DEL` out. The read that counts the key skipped both waits of a read without a token.
It need not wait for a row's due time, but it must wait for a pending entry that another copy may have returned.

**Wrong guess.** The history had only one tombstone above the value, the command's own, so a late reply to a hedged read seemed to have replaced the first outcome. Printing the outcomes showed the older tombstone.

**Fix.** The count keeps the second wait, also through a forwarding node. `TOKENLESS_ORDER` now binds it too.

**A regression.** The first fix passed 200 seeds, and then failed `CONNECTION_ORDER` in 3 of the next 3,500. A forwarded count now carried `SEEN 0`, which lets its target leave out a row that is not due yet, although the connection had read it.
It now carries the highest clock, and so includes every visible row, as a local count does.

**Cost.** Reasoned, not measured: a `DEL` without a token waits like a `GET` while its node cannot learn whether a write of the key was committed, and gets `UNAVAILABLE` at its deadline. `CDEL` reads nothing and is unchanged.

**Tests.** `RequestFaultTest.deleteCountsKeyThatAnEarlierPlainReadReturned` and `forwardedDeleteCountsRowThatItsConnectionReadBeforeTheDueTime`; each failed before its fix.
