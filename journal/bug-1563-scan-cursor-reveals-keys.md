# Bug 1563: a scan's cursor reveals keys that its user may not read

**Found by** the model tester of storage and security, at 94ced6fb. **Open.**

**How it showed.** A user with `keys=price:*` ran `SCAN cursor COUNT 1` to the end, and got no key. Its cursors identified 29 of 30 keys `coupon:NNNNNN` among the million possible ones. Values are not revealed.

**Cause.** A cursor is the slot and the CRC-32C of the next stored key. `ScanRequest.completePage` filters the rows, and returns that cursor unchanged.

| Option, not built | Drawback |
| --- | --- |
| End such a user's page only at a readable row or at the end of a slot | A hash tag can put any number of rows into one slot, so a page has no bound. A forwarded page is also read without the user's patterns. |
| Encrypt such a user's cursors | They must stay numbers of 64 bits, which every node accepts, also through a rotation of the cluster secret. |

**Test.** `NamedUserTest.knownIssueScanCursorHasTheHashOfAnUnreadableKey`, an expected failure.
