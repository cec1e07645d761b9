# Bug 516: no diagnostic named the key that made reads wait

**How it showed.** While a sale key's `GET` took 62 ms, `cluster status --watch` listed other keys, and `CEXPLAIN` said `watermark`. The slow log listed a command's first eight keys, and no reason.

**Cause.** The diagnostics knew one kind of wait: the gate's refusal of a first answer. The wait of a read without a token was added later, behind the gate, and nothing reported it.

**Fix.** Every wait of a command on keys now has a `WaitReason`. The core reports the longest wait of each read, also of one that fails. The server adds its own: forwarding, replication, a handoff, and the earlier commands and replies of the connection.
A request keeps its longest wait with that wait's key. The slow log prints it, and sampled reads add its duration to a table of keys that `INFO` and `--watch` show. `CEXPLAIN` has a field `wait`.

| rejected by reasoning | why |
| --- | --- |
| Count the new wait as a refusal | It would raise `REFUSED_%`, which means a wait for another replica, and still give no reason. |
| Rank keys by their number of waits | Many cache misses of 0.1 ms would hide one key that waits for 60 ms. |
| Rank writes too | Each waits for its votes, so the table would repeat the most written keys. |
| A seventh element in a slow log entry | Stock clients expect Redis's six. The last word of the command already carries remarks, such as the number of omitted keys. |

**Test.** `WaitReasonTest`, and `OperationsEndToEndTest` for `--watch`.

**Cost,** by reasoning. A read that is answered at once pays nothing. Each key of a request that waits costs one more read of the clock in the server, and one per wait in the core.

**Not covered.** Scans, `CHANGES` and operator commands are logged without a reason.
