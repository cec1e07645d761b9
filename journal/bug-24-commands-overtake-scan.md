# Bug 24: later commands overtook a scan

Found by the model testers for RESP and stock clients, and for recorded histories.

**Symptom.** In a pipeline, a `GET` behind `CSCAN` or `CHANGES` returned an older version than the scan, 48 of 51 times. A `DEL` behind `SCAN` removed its key from the page.

**Cause.** `ReplyQueue` delayed a scan until earlier commands had finished, but started later ones at once. Cached reads never asked it.

**Fix.** While such a barrier is queued, untagged commands are parsed and charged but not started, and reads skip the cached path. They start once the barrier's reply is written, when the session's token covers its rows.
This also orders `DBSIZE`, `DIGEST`, `CEXPLAIN` and `INFO`. Pausing the connection would have been shorter, but would delay tagged commands, and the start of an explicit deadline.

**Test.** `ScanOrderTest.laterCommandsWaitForAScan`.

**Cost.** By reasoning, a write behind a scan no longer overlaps with it. Connections without a barrier pay one comparison per command.
