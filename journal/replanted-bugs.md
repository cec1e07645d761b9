# Twenty past bugs, planted again

**Question.** Do seeds alone catch the past bugs of the command, forwarding, Java client and importer layers? The target was 16 of 20.

## The sample

A model that had written none of the checks sorted the names of the journal's bug files at be867723 by their SHA-256, and took the first 20 fixed bugs whose fix is code of those layers.
It had read the [earlier list of caught bugs](server-simulation.md#past-bugs-planted-again), on which the order does not depend. The layers are model-labelled. The bugs are named `past-N-…` in `testing/simulation/planted-bugs.txt`.

## Results

**At first the seeds caught 6 of 20, and now they catch 16.** The same model then wrote the new workloads with the survivors in view, so only the first count predicts anything about other bugs.

The last column is the first failing seed from 0 at e7c3fd79, in the kind of run that the bug needs. Bug 114 was run a few commits later, since its code had moved.

| bug | at be867723 | check now | seed |
| --- | --- | --- | --- |
| 3 | Caught | `CALL_ORDER` | 1 |
| 22 | Caught | `REPEATED_WRITE` | 1 |
| 62 | Caught | `UNEXPECTED_ERROR` | 18 |
| 102 | Caught | `LOCAL_WRITE_ORDER` | 82 |
| 390 | Caught | `UNKNOWN_WRITE_ORDER` | 45 |
| 402 | Caught | `ABANDONED_WRITE` | 796 |
| 14, 15 | No seed ran the importer | `IMPORT_ORDER` | 27, 291 |
| 18, 392 | The same | `IMPORT_ROWS` | 27, 579 |
| 38, 108, 141 | The same | `IMPORT_INPUT` | 3, 283, 787 |
| 56 | Survived 600 seeds | `RECOVERY` | 59 |
| 114 | Survived 2,400 seeds | `REGION_ORDER` | 58 |
| 621 | Survived 2,400 seeds | `KEY_COUNT` | 80 |
| 48, 280 | Survived 2,400 seeds | None | |
| 72, 277 | Survived 600 seeds | None | |

In the longer searches at be867723, several bugs were planted together, and the name of the check identified 402. The last four were not run again.

## What each change gained

- [The real importer](importer-simulation.md) and its file readers: seven bugs.
- A bulk load that really blocks, with conditional rows that fail: 56.
- Two reads in one region, right after a replica has installed a row: 114. Follow-ups had waited for a reply, by when the copies agree.
- `DBSIZE` at every node after each change of the topology: 621, and the new [bug 829](bug-829-incomplete-copy-counts-no-keys.md).

## The survivors

- 48 needs a bound on the charged memory. The fault that fills the budget can exceed it by itself.
- 72 only costs throughput, and code takes no time here.
- 277 needs keys of different lengths whose hashes collide.
- 280 is lost in the slack of `ERROR_BUDGET`, which counts every answer that a node may have given.
