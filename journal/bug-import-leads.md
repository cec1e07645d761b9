# Smaller bugs of import and export

A model tester of import and backup noted the first two as leads. The last failed a test run on busy cores.

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| `--trim` stored ` "a"` with its quotes. | The parser takes a quote after white space for text. | The trimmed cell is unquoted. If the quotes do not enclose it, the row is bad, since it may have been split. | `TextFormatTest.trimsWhiteSpaceBeforeQuotes` |
| A missing input file or a malformed cursor gave exit code 1, which means "run it again". | They were reported as an I/O and a request error. | Both are invalid input, with exit code 2. | `TransferEndToEndTest.checkExitCodesOfInvalidInput` |
| On a terminal, the summary sometimes continued the progress bar's line. | The library does not close the consumer of a bar that ends before its first drawing. | `ProgressDisplay` closes it. | `ProgressDisplayTest.endsTheLineOfEveryBar` |

## Leads without a find

Each ran once on real processes.

| Lead | Run | Result |
| --- | --- | --- |
| `restore` under node faults | 200,000 rows into two shards. One node was killed, one paused for 4 s, and the tool was killed during a cut. | The rerun restored every row. |
| A full disk in a restore | Three disks of 50 MiB | Exit code 1 after 88 s. With more space, the rerun restored every row. |
| `delete` under node faults | 60,000 keys beside live writers, resumed, with its node killed | No wrong key |
| A version bound under clock faults | The import's node was suspended for 3 s with its clock, and heard no peer for 1 s more. | In 6 of 6 trials, with new and running clients, the bound covered a write during the suspend. |
| A version bound under old routes | A reshard while a resumed import settled its rows | No wrong key. A fetch of bounds between a handoff and the client's next slot map was not provoked. By reading, it gives moved slots the source's clock, which matters only if the two shards' clocks differ by more than a write takes. |
