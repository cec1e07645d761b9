# Bug 904: a backup after a mass expiry failed other writes

200,000 keys shared a deadline, and a backup started when it passed. In the next 20 s, 4 of 66 `SET` and `DECR` commands of other keys got `UNKNOWN` or `BUSY`. Without the backup, 0 of 152 failed.
These are single runs of three voters on four cores of a busy machine. On 32 idle cores nothing failed, so `MassExpiryTest` replaces the script, on virtual time.

A scan reads all overdue rows of a page at once. Each read requested a rewrite, which bypassed the sweeper's limit of 8 MiB, and clients' writes queued behind those.

I expected that limit to be the fix. But it allows 4,096 rewrites, which take the test's replicas half a second: with 16,000 reads, 11 of 40 writes and updates still failed. No fixed limit suits both 5,000 expiries a second and a slow shard.
`RewriteWindow` starts at 1 MiB, grows while rewrites end within the sweeper's lead time, and shrinks when they do not. Requested rewrites go first within it.

Each waiting read also polled its row every 5 ms. It now polls after an eighth of its wait, if that is longer.
