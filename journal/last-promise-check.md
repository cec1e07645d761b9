# The last check of the promises

**Result: no lost write and no wrong answer** in 9 runs, with 34.4 million answered reads of keys and 1.8 million acknowledged writes and updates.
Runs 1 to 7 used commit `878016df`. One fix followed (bug 1382), and the later runs used it: `863ffe24`.

A model that wrote none of Currant listed the promises from the brief and the manual. It wrote the recorder and the checker in `testing/second-check/`. They share only a small RESP client of `testing/reproductions/` with the other tests.

```sh
testing/second-check/record_run.py /tmp/run --seed 2 --read-replicas 1 --set tombstone_retention_s=60   # JDK 25 on PATH
testing/second-check/check_run.py /tmp/run          # exits with 1 on a violation
python3 -m pytest testing/second-check              # the planted violations
```

## Method

Two shards in three regions ran as separate processes, at round trips of 12, 70 and 62 ms, on 12 vCPUs that other work shared. All runs but 8 set `warm_up=false`, to shorten restarts.

- **Clients.** Two processes sent about 20,000 reads of keys a second, skewed toward a few keys. The Java client read 10.6 million without a near cache and 10.7 million with one, of which 4.9 million were hits. It used shared and private sessions, bursts of 1,500 asynchronous calls, and a bulk writer.
  Redis connections read 4.1 million with plain commands, 4.2 million with `CGET` and `CMGET`, and 4.9 million in pipelines to every node, which keep sending while it is paused. Twelve sessions moved among all regions and both kinds of client by their tokens.
- **Faults.** Each full run has 14, shuffled by its number as the seed: a killed voter, a terminated node, all voters of a shard killed, a pause of 8 s, short pauses, a paused client, an isolated region, a restart inside one, a cut link,
  changes of delay and loss, an empty disk, an old disk while a third voter is cut off, and a reshard to three shards and back, with pauses and a kill meanwhile.
- **The end.** Every written key is read at every node.

| Run | Commit | Differences from the defaults | Reads | Failed reads | Acknowledged writes | Unknown outcomes | Violations |
|---|---|---|---|---|---|---|---|
| 1 | `878016df` | Defaults | 5,051,159 | 108,664 | 190,121 | 2,142 | 0 |
| 2 | `878016df` | Read replicas; purges after 60 s | 5,563,144 | 153,648 | 344,492 | 2,669 | 0 |
| 3 | `878016df` | Read replicas; `ack_hold=off` | 4,003,636 | 155,824 | 314,157 | 2,295 | 0 |
| 4 | `878016df` | `ack_hold=adaptive`; purges after 45 s; 1% loss, 3 ms jitter | 3,521,838 | 76,496 | 165,001 | 1,470 | 0 |
| 5 | `878016df` | `ack_hold=off` | 3,211,224 | 104,232 | 183,470 | 1,533 | 0 |
| 6 | `878016df` | `write_quorum=3`; 7 faults | 1,528,466 | 20,547 | 63,629 | 2,047 | 0 |
| 7 | `878016df` | `ack_hold=off` | 3,247,299 | 118,747 | 186,059 | 1,526 | 0 |
| 8 | `863ffe24` | Read replicas; 6 faults | 3,822,335 | 47,386 | 206,581 | 1,484 | 0 |
| 9 | `863ffe24` | Purges after 40 s | 4,444,169 | 80,558 | 160,001 | 1,768 | 0 |

Most failures are expected, since clients keep sending to isolated regions and dead shards. They were not judged. Reads of rarely written keys were added for run 5, and the confidences 0.9 and 0.99 for run 7.

## The promises

The counts are the comparisons that each check made in all runs.

| Promise | Checks |
|---|---|
| 1. An acknowledged write is never lost. | `final_state` 3,658,767 |
| 1. A later write gets the higher version, also after `UNKNOWN`. | `write_order` 841,578; `unknown_write_order` 839,754. Only within a key. |
| A refused write never appears. | `refused_write_is_invisible` 29,921,111 |
| 2. A read returns a written value, with its version. | `value_was_written` 29,921,111; `value_has_one_version` 17,209,059 |
| 3. At most 1-p of 100,000 reads are stale. | `stale_share`, over every window, in all regions and in each. **Weakly tested**: see below. |
| Confidence 1 and the paths `watermark`, `lease` and `quorum` are never stale. | `never_stale` 28,265,422 |
| 4. A session never goes backwards, and its writes apply in order: by connection, Java session or token, at any p, also with `FALLBACK`. | `session_order` 32,622,088; `imported_token` 216,939 |
| 5. A read reaches p or fails, unless it has `FALLBACK`. | `confidence_is_reached` 30,314,285; `fallback_is_requested` 1,034,506; `documented_outcome` 42,340,417 |
| 6. Writes and reads without a token are linearizable. | `linearizable_versions` 6,144,932; `linearizable_register` 769,411 |
| 7. Updates are linearizable and apply at most once: `INCR`, `HINCRBY`, `CINCRBY` with `MAX`, `GETSET`, `SET NX`, `IFEQ`, `SEQUENCE`. | `linearizable_update` 486,756; `increment_result_is_unique` 129,357; `increment_applies_at_most_once` 1,409,478; `counter_bound` 129,357; `value_is_replaced_once` 61,680; `swap_is_atomic` 707,731; `rejection_has_a_cause` 67,605 |
| An `HSET` of several fields is atomic. | `hash_update_is_atomic` 950,540, and the checks of promise 6 |
| A key lives until its deadline, expires within 3 ms, and never returns; `PEXPIRE`, `PERSIST` and `DEL` apply. | `key_lives_until_deadline` 1,124,572; `key_expires_in_time` 501,126; `expired_key_stays_missing` 160,809; `extension_finds_live_key` 2,271 |
| A named user reads, writes and scans only within its role and patterns. | `user_permissions` 227,303. The near caches ran as a user with patterns. |
| A scan misses no key, through faults and slot moves. | `scan_is_complete` 262 |
| A pass of the changes feed covers every earlier write and delete. | `feed_covers_write` 1,583,504 |

**Promise 3 held almost without the estimator.** No read at 0.999 got an estimate in any run, so none was stale. In run 7, 3 of 346,603 reads at 0.9 were stale, with 11,845 estimates, and 1 of 138,496 at 0.99, with 1,721.

### Not checked

| Promise | Why not |
|---|---|
| Durability through a power loss | `kill -9` keeps the page cache. |
| Everything under wrong, stepped or stopped clocks | All processes shared one clock. |
| Latency, throughput, deadlines, availability, the estimator's cost, and a sale of 5,000 writes/s | The cores were shared, and the load was about 1% of the target. The busiest key got about 50 writes/s. |
| The accuracy of a fallback's confidence | The cuts lasted only seconds. |
| The order of versions across keys; `IFVERSION`, `MIN`, `HDEL`, `GETDEL`, `GETEX`, `KEEPTTL`; `BEFORE` on Redis connections; expiries in the feed | Not in the workload |
| Backups, backfills, upgrades, replaced nodes, reading regions, forced recovery, client TLS, rotation, full or damaged disks, five regions | No time. The [first promise check](promise-check.md) covers some of them. |

## Proof that the checks can fail

`test_planted_violations.py` has 40 correct histories, at least one for each check, and a change of each that the check must report.

A build with six of the simulation's and the promise check's planted bugs also ran for three faults. They concerned tokens, leases, the order and base of updates, and late expiry. Twelve checks reported it, among them `session_order` 8,929 times, `never_stale` 7,646, `increment_result_is_unique` 1,819, `final_state` 96 and `key_expires_in_time` 8.

Trial runs had two false alarms. The checker first required a session to see its own `UNKNOWN` write, which nothing promises. And a cursor expired as documented, when a shard was down for longer than a retention of 20 s.

## The changes since `5deffec6`

Their product code was read for ways to break a promise, and none was found. The workload aims at the likeliest: failed reads with `SESSION` in a pipeline, plain reads at a voter that lags, links that become faster, the Java client's backlog, and tokens that are exported after cache hits. Three more trials ran at `878016df`, once each:

| Trial | Result |
|---|---|
| An import of 1.5 million rows is killed twice, the second time while another run waits, and 4,340 keys are overwritten meanwhile | The waiting run resumed at the later checkpoint. All rows were right. |
| 25 keys expire under constant reads, in clusters of one region and of two | None early, late or back again, and no error |
| The deleted script of bug 1151, seven times | No early expiry. In six runs, the reply that showed the expiry came 70 to 160 ms late, because reads took that long under 30 ms of jitter. |

The [review of the changed tests](test-change-review.md#the-last-fixes-of-030-5deffec6-to-863ffe24) is separate.

## Untried leads

- After a cut ended, a node once logged `a verified peer has no certificate` from `Login.NodeLogin.readSession`. The connection then has no user, so it is refused everything. Probably its sender had closed it already.
- In an overloaded trial run at `15a42503`, with a retention of 20 s, the background comparison logged 18 repairs of one to three rows after a whole shard had restarted. No answer was wrong, and the runs above that were searched logged none.
- An import that is suspended for longer than another run's wait could go on afterwards, and overwrite later writes. This is reasoned only.
