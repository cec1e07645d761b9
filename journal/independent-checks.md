# Independent checks of 9bc03b84 and of its fixes

Every tester is a model that wrote none of the code that it checked. A number names a file `bug-NN-*.md`. [Storage](storage-leads.md) and [import](bug-import-leads.md) have more leads.

## Testers of 9bc03b84

| Area | Found | Tried without a find |
| --- | --- | --- |
| Core | 104 to 107, 116 | Six recorded runs with 2 to 5 regions and 2.9 million reads. A paused forwarder under loss: 0 of 156,000 reads went backwards. Two old disks across a purge at 3 of 5, though their overlap was not confirmed. |
| Clients | 102, 103, 114, 115 | Eight loads of 45 to 130 s with near caches, tokens, Jedis, the feed at read replicas, TLS, `replace-node` and reshards. Roles of 17 commands. |
| Operator's tools | 108 to 113 | About 30 random steps of upgrades, reshards and old or wiped disks under load. Export and import of 13,087 special rows. An old `rows/` after a purge. |

One load seemed to read nil at a live value's version. Its checker compared versions without their keys. Corrected, it passed 4.4 million reads after the first fixes, and reported two keys with one version, as two shards may give.

## Testers of the fixes

Each had 25 to 30 minutes on a busy machine. Every group had a find, and most of those were caused by a fix.

| Group | Found | Only read, or not reached |
| --- | --- | --- |
| Slot moves; cut to 12 minutes | 116's fix brought 60 back | 8, 23, 29, 37, 50 to 52, 62, 63, 68 to 70, 101, 110, 111 |
| Storage | 117, 121, 122 | 11, 45, 47, 66, 106 |
| Import | 39's fix missed headers, and refuses some valid rows | 15, 17; `restore` and `delete` under faults |
| Clocks | 118, 126, 127 | 31 |
| Java client | 2's fix kept a slot blocked; 64's can be slow | 21, 25, 34, 54 to 56 |
| RESP | 59's fix deadlocked; 6's missed a `QUIT` | 33, 49, 65, 67, 114, 115 |

**No tester has run the fixes of these finds.** Their scripts pass, except for the valid rows of 39 and the slow case of 64.

Data directories of 72d2396 and 9bc03b84 opened whole, including those that 9bc03b84 had left stuck by 42, 43, 44 and 46.

## Runs by the developers on the merged code

| Commit | Run | Result |
| --- | --- | --- |
| c104de9d | The 79 scripts of bugs 1 to 71 | 73 pass. 10 and 35 show their open parts. 7 uses the formerly documented setting, 5 and 14 meet an explicit error, and 46's disks no longer fill. |
| 93d1e59b | Copies of 5, 7 and 14, adapted and then checked by a tester | Pass |
| 93d1e59b | Two recorded loads of 70 s under faults: with reshards, and with read replicas | No violation in 974,000 reads. Ten writes without `BEFORE` whose connection was lost replaced later ones (6). |
| 93d1e59b | `./currant demo` | Every promise kept |
| b61930cb | 12,000 seeds | Four miss the availability limit (131) |

Not run: 100,000 seeds, the whole promise check, the planted bugs, most scripts' variants, and the tests on 2 cores. Three estimator variants no longer apply to the source: `no-exposure-cap`, `no-calibration` and `no-maximum-gap`.

## Changed tests

Testers compared the changed tests with their earlier forms by reading. These were not found at least as strict:

| Test | Change |
| --- | --- |
| `TrafficScenarioTest`, adaptive hold | Its write limit applies at p = 0.99, not 0.999. Bug 34's fix forces that. |
| `TrafficScenarioTest`, sudden followers | One of three seeds must show stale reads, where a fixed one had to. All three must keep the bound. |
| `DiskCopyCheck` | Only the owner's disks count, but an inherited purge bound stands for a missing row even if that was live. |
| `TextFormatTest` | The key `ID` under the column `id` is no longer data (39). |
| `ReadReplicaBurstTest`, which is new | Accepts availability failures in CI (74). |

## Untried leads

All come from reading.

- **Forced recovery.** Two with one sequence number, whose records merge to the lower cutoff. One while the missing voter still serves with the third. A survivor with an incomplete copy of moved slots may never serve them. A second one after a lost move.
- **Topology.** Two topologies can share a version after a replacement during a move. A wiped voter of shard 0 forgets its ballot. With two regions, a wiped voter of another shard needs both voters of shard 0. A node on another cluster's directory may overwrite its `members.json`. One node with an old topology hides added nodes from `status --check`.
- **Purging.** Moves that recur within the retention keep a shard from removing tombstones.
- **Clocks.** Two successive suspends of equal length. Clock faults at five regions, at read replicas or in moves. Stopped client clocks. An import's version bound under clock faults or old routes.
- **Reads.** `DBSIZE` at a read replica, or a failed TLS handshake, may bypass the handback fence. A batch that fails at the reply limit may renew the error budget; a wipe may spend a share twice. The feed at a read replica after a snapshot import.
- **Writes.** A reset forwarding link, whose earlier write arrives late. `KeyHash` collides for short keys with leading NUL bytes, and anti-entropy compares only hashes.
- **Connections.** A reply that waits for the window of forwarded values has no timer. Waiting for a derived future on every thread of `callbackExecutor` still deadlocks (54).
- **Storage.** With a heap under 512 MiB, an intact log may be quarantined after a kill. Overwrites on a disk where no compaction fits. A full disk in a restore or a move.
- **Import.** Under `key,value,,note`, a tester saw `j,hello, world,` store `hello` with only a warning. A `--restart` that is killed in its wait leaves the old checkpoint.
