# Bug 1547: a deadline of 19 digits made the Java client close its connections

**Found by** a model that tested the clients and connectors, on real processes.

**How it showed.** A key had `PEXPIREAT 9223372036854775807`. Each read of it with a near cache or `withWriteVersion` closed the client's connections, and failed 204 to 300 of 300 writes of other keys.

**Cause.** `RespReader.parseDigits` took at most 18 digits, so that it could not overflow. Deadlines were the first replies with more.

**Fix.** It takes every number from 0 to 2^63-1, for all its callers.

The other numbers that the client and the tools parse were read for the same mistake, and none had it:

| Number | Range |
|---|---|
| Counters, write versions, attributes of scans and changes, clocks in `HEALTH` and in errors | Parsed as a whole `long` |
| Scan cursors, tags, slots, ports, topology versions, lease durations | Far below 18 digits |
| Lengths | Checked against the reply limit before the cast to `int` |
| A deadline in the near cache or in an import | Converted with saturation, or compared in milliseconds |

**Cost.** One comparison for each number of over three digits.

**Test.** `RespReaderTest`.
