# The older bugs, expiry and overload

What was fixed, found and left after `a2d4aa33`. Each bug has its own file, and [the known issues](../docs/known-issues.md) list what stays of it. All testers were models.

| Area | Fixed | Fixed in part |
| --- | --- | --- |
| Expiry | 1911, 1301, 1302, 1804, a shard's first deadlines (903, 1545) | 1751 |
| Write order and counts | 1726, 1727 | 401, 380, 6, 394, 1721, 1722, 1723, 1663, 850 |
| Recovery and disks | 1190, 1729 to 1732, 1805 | 581, 584, 585, 722, 724, 1641, 1747, 1802 |
| Overload | 1932, 830 | 1546, 1540, 1900, 1901, 1931, 1328, 506 |
| Security | 1736 to 1739 | 1563 |

**Tried and undone:** groups of plain writes for 1549, which failed 4 of 200 seeds; the script's case of 584, which stalled shards after a crash of two voters.
**No attempt:** 79, 341, 342, 344, 970, 1112, 1322, 1521, 1548, 1660, 1661, 1704, 1743, 1748, 1806, and the remainders of 1400 and 1462.

## What was found

Three testers searched `a2d4aa33` for 55 minutes, and found 13 bugs. Their 4 million recorded reads under faults broke no promise: every find came from reading the code.

| Bugs | Effect | State |
| --- | --- | --- |
| 2001 | A crash just after a step of the shard's time expired a healthy shard's keys an hour early. The expiry design had caused it. | Fixed |
| 2040 to 2047 | After a shard's erasure, the tools lost, replaced or omitted rows, and exited with 0. | 2041, 2042 and 2045 fixed; the others in part |
| 2000, 2020, 2022 | A wrong count, an expired key from the near cache, a session that went backwards | Fixed |
| 2021 | Slow reads at a deadline in a reading region | In part |

Four more attacked the fixes for 20 to 30 minutes each, and found one older bug, 2062. Their authors found 2160 and 2200. All three are fixed.
**The fixes themselves had these bugs or gaps:**

| Bug | In the fix of | State |
| --- | --- | --- |
| 2080, which deleted keys; 2081 and a rate limiter's `SET NX`, which lost TTLs; seed 26 | 1302, 1911, 1751 | Fixed |
| 2221, a wrong sum of `DBSIZE` in an upgrade | 394 | Fixed; its script was not rerun |
| 2220, writes of 2 s | 401 | Fixed |
| 2240, a needless new generation | 722 | Fixed |
| 2060, a backup that still replaced the good one | 2045 | Fixed |
| 2061, `BUSY` for deletes of large values | 1723 | In part |
| 2063, intact keys listed for repair | 2041 | In part |
| 2222, a key missing for 170 to 310 ms | 1549 | That fix was undone |

No tester has attacked the fixes in this table, nor those of 581, 585, 830, 1190, 1730, 1901, 1931 and 1932.

## Promises that changed

| Promise | Change | Why |
| --- | --- | --- |
| A restart after a crash needs one peer | Both, if that peer has paused for 5 s while it was alone | [584](bug-584-memory-snapshot-restores-the-marker.md): it may be a restored snapshot |
| With an invalid secret file, a node keeps all previous secrets | It keeps those of that file | [1738](bug-1738-invalid-file-blocks-revocation.md) |
| "Nothing was done" after `CONFLICT` | The value is unchanged | Another page already said that the version can rise |
| Reads at a deadline wait a few milliseconds | Longer, or `DEADLINE`, while the voters' clocks disagree about it | 1302: they had been wrong instead |
| `BUSY` comes within half of a read's deadline | Within three quarters, at a starved client | 1901 |
| `DBSIZE` counts the node's shard | With `@shard`, the slots that it had at first | 394 |

[The review of the changed tests](test-change-review.md) names six weaker checks.

## The largest costs

- `DEL` of one key took 170 ms instead of 70 in a near region, until [that fix was undone](bug-1723-concurrent-deletes-both-count.md).
- Clusters with key patterns [no longer compress](bug-1736-compression-reveals-values.md) their writes between nodes.
- `FORCERECOVERY` refuses while the other shards are silent, unless it gets `IGNOREMOVES`.

## Checks

- `scenarios/rolling-upgrade.yaml` ran once at `e7f19e16`, on 11 cores with 30,000 reads/s: from 0.3.0, back, forward again, and finalized. All promises held over 14.8 million reads, and no read failed.
  **One limit was missed:** during a restart, a session's reads had a p99 of 78.8 ms against 45.
- Of the default 1,000 seeds at that commit, only [773](bug-1384-open-seeds.md) failed. About 700 new seeds on an earlier one found a late expiry, which is fixed.

## Not done

No run at full size, so the further fixes of 1900 and 1901 are shown only on one machine. No promise check, no run on two cores, and no whole run of the planted bugs.
Cold nodes refused 43% of 6,000 `INCR`/s in one run of the script of 1546. [A later comparison](bug-1546-update-overload-gives-unknown.md#cold-nodes) found no regression.
