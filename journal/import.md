# Import, export and backup

## Running an import again

**Problem.** "Safe to run again" is not met by writing every row again. Writes are last-writer-wins, so a rerun an hour later
would put the file's prices back over an hour of live changes. A key may also occur twice in a file, and its last row must win.

| Option | Verdict |
| --- | --- |
| Write everything again | Undoes live writes and deletes of every imported key. |
| Stamp rows with the import's start time | Idempotent, but a write sent after another was acknowledged would get the lower version, and the read gate assumes that new entries lie ahead of the watermarks. Not built. |
| Read every key before writing it | Doubles the cost, and still races with live writes. Not built. |
| Resume from a checkpoint | Rewrites the rows between the checkpoint and the interruption: up to 150,000 in flight. |
| **A checkpoint, and a read of the uncertain rows' keys** | Chosen. |

The rule below lost writes, and [segments](bug-12-import-resends-committed-row.md) have replaced it. The checkpoint has since moved [into the cluster](import-job-records.md).

The checkpoint holds the confirmed row count, a reserved count beyond which nothing has been sent, and a version bound. A reserved
row is skipped if its key holds its value, or a version above the bound. Otherwise it is written.

- The bound is the highest version that the import has saved, or any shard's clock at its start if that is higher. The importer's
  wall clock was the first idea: under skew it takes old data for a live write, and drops a row. The bound must also cover the
  confirmed rows, or an earlier row of the same key passes for a live write.
- For the same reason the checkpoint does not move while the reserved rows are settled.
- What remains: a live write between the read and the rewrite, or during the row's own unconfirmed attempt, may lose. Both overlap
  the import's write, so either order is legal.
- An `UNKNOWN` attempt can still be stamped until its 20 s deadline. A later row of that key waits for it. `ImporterTest` injects such a
  late attempt.

## Speed

10 million rows of 16 + 100-300 bytes from tmpfs into `MockNode`, through the real client. Cores 22-31 of 32 vCPUs of AMD EPYC, shared
with other work (load average 21 to 24). One run per cell unless listed, so differences of 20% are noise.

| Step | CSV rows/s | JSON Lines rows/s | Bottleneck after it |
| --- | --- | --- | --- |
| One tagged `CSET` per row | 396,000, 422,000, 473,000 | 386,000 | The sending thread, 1.7 µs per row |
| `CMSET` batches, a set of key hashes, and duplicates dropped on the parser thread (63cf03d) | 633,000, 684,000 | 493,000, 530,000, 566,000 | The parser thread, 1.7 µs for JSON |
| Duplicates dropped on a third thread; JSON parsed from characters that the validating decoder made | 1,097,000, 1,100,000 | 810,000 (G1), 1,054,000, 1,158,000 | Four threads at 0.4 to 0.6 µs |

I expected parsing or the socket to limit the first version. The profile showed neither: of the sender's 17 s, 5.4 s were cache
misses in a `LinkedHashMap` of 150,000 keys, and most of the rest were atomics whose cache lines moved between the sender and the I/O
thread for every row. A batch pays those once per 256 rows. The steps within a row of the table were not timed apart.

The bulk writer lets only one row of a key be in flight, so a file that lists each key twice in a row would have run at about 40 rows/s
(two rows per 50 ms round trip). Dropping all but the last row of a key within 32,768 rows bounds that to one stall per batch.

Against real nodes on the same overloaded cores (load average 60 to 88), the nodes' bulk pacing stayed near its floor: 9,000 and 17,000
rows/s (two shards, one node with a full disk), and 2 million rows did not finish in 60 s on one healthy shard, twice.

## Formats

- **Binary data and formulas.** An apostrophe before `=`, or a `base64:` prefix alone, is ambiguous in files that people wrote. A
  third column that enables the prefix for its row is not, and a reader that knows only `key` and `value` still sees plain text as
  it is. Bare base64 would not do: it can start with `+`.
- **Invalid UTF-8.** A strict decoder fails without a line number, and a lenient one stores U+FFFD silently. The CSV parser
  therefore sees one character per byte, and each cell is validated.
- **Spreadsheet variants.** Of 130 rewritten sample files, a `Total` row and an empty file were accepted without a word; both now warn.
  Spaces around cells stay data, as RFC 4180 says, with a warning; around a key they make a bad row.
- **The progress bar was invisible at first.** I had excluded the library's terminal dependency; it also uses it to measure text, and
  its thread swallowed the error. Only running under a pseudo-terminal showed it.

## Export and backup

`CSCAN` plus `CMGET` would pull every row through the row cache and the estimator's statistics. `CSCAN ... WITHVALUES` reads them in the
scan that already waits until its replica is current.

A RocksDB checkpoint would be faster than a logical backup, but is tied to a shard count, needs access to each host, and needs the log for
rows that are not yet in the database. A scan is ordered by slot whatever the shard count, so the comparison after a restore is one
merge of two streams that finds missing, changed and extra keys.

## Independent review

- **`restore` could overwrite a live cluster.** Any checkpoint for the file's path waived the check for an empty cluster. One stays behind
  after a failed comparison, and a nightly backup reuses the path. Now only a checkpoint of the unchanged file does.
- **Two runs to one output shared the `.partial` file.** The first to finish would publish a mix of both, and CSV has no checksum. The file
  is now locked.
- **A backup was readable by every local user** under the usual umask. New files now have mode 0600.
- **`export /dev/stdout >> file` erased the file's earlier content.** The path resolved to a regular file, which was then replaced.
  Descriptors are now appended to.
- The warning for a sum row missed `TOTAL`. It and the warning for an empty file now have tests.

## Files from other systems

Outside checks found silent misreads with exit code 0. Neither the simulation nor the promise check reads such files: both start from valid
rows, and the format tests read back our own exports and spreadsheet variants of them.

**Two inch marks merged three rows.** An unquoted TSV in which one cell starts with `"` and a later one ends with `"` is valid RFC 4180.

| Option | Verdict |
| --- | --- |
| Read every TSV as unquoted | Silently misreads what spreadsheets save, which is quoted. |
| Require an option for every cell that spans lines | Refuses each postal address and description that imports today. |
| **Stop only if the record's lines could be rows themselves** | Chosen: two lines have one cell per column, or the cell holds a tab in a TSV. Exports and JSON cells are exempt. |

A file that is invalid as RFC 4180 in its first MiB is tried with backslash escapes, then as unquoted TSV. Later than that, rows have been
saved under one reading, so the import stops and names `--quoting`. The CSV library has no escape character; since it sees one character per
byte, an escaped byte passes as a character above 255.

**A shop's export repeats its key** for each variant and image, and the last row erased the title. "The last row wins" is documented, so it
stays, with a report. A set of 400 million keys does not fit in the heap, a Bloom filter reports keys that are not repeated, and the
existing filter sees only 32,768 rows. Keys are therefore partitioned into a temporary file, which is exact with 16 MiB of buffers.
With all these checks, 4 million CSV rows into one node took 5.2, 5.1 and 4.7 s, against 5.4, 4.4 and 4.2 s at 72d2396, in alternating runs on 12 vCPUs. The importer's
CPU time rose from 10.8-12.2 s to 12.9-14.2 s. The checks and the client's other changes were not timed apart.

349 rewritten samples of every file that users write (CSV, TSV, JSON, key lists, settings, topology, scenario, password, CA) then showed no silent misread. Each gave the
clean file's result, kept a cell as typed, or got a warning or an error with the cause.

**Standard output was not only data.** The JVM printed a heap warning to descriptor 1. Options that move its log do not cover a user's
`-Xlog`, an agent or a thread dump, so the launcher moves standard output to another descriptor, and points 1 at standard error. Output
goes to that descriptor with `write`: reopening `/dev/stdout` had its own offset, and the shell's next output overwrote the rows.

**An existing `NAME.partial` gave the backup its mode.** Changing the mode would not help against a reader that has it open, so it is deleted
and created anew, under a separate lock file.

## Figures up to release 72d2396

Import sends [`BULK`](../docs/commands.md) writes, which each node paces so that reads stay fast. The cluster therefore sets the rate.

One shard with default settings and round trips of 12/70/62 ms; rows of 16 + 100 to 300 bytes. The three nodes, the link emulator and the
importer shared an idle machine with 32 vCPUs of AMD EPYC.

| 20 million rows | Commit | Rows/s | Read p99 (worst 10 s) |
| --- | --- | --- | --- |
| Alone, data in tmpfs | e6a2812 | 565,000 and 671,000 | |
| Alone, three replicas on one disk | f20c4db | 309,000 | |
| Beside 50,000 reads/s for 50 of its 64 s, data in tmpfs | f20c4db | 314,000; about 280,000 during the reads | 4.9 ms (9.0) |

Each figure is one run. With one replica dead and the other two on one disk, 25 million rows ran at 500,000, 566,000 and 497,000 rows/s (3f4523d).

```sh
benchmarks/import.sh /dev/shm/import 14000 20000000            # needs 40 GB
benchmarks/import.sh /dev/shm/import 14000 20000000 50000 50   # beside reads
```

With everything on 6 vCPUs, 5 million rows ran at 210,000 to 270,000 rows/s alone, and 2 million beside 10,000 reads/s raised read p99 to 17 ms.
Use `--rate` if the nodes have no spare cores, or if a link between regions has under 100 Mbit/s. Lossy links need [BBR](../docs/deployment.md): at 1% loss,
the same 6 vCPUs saved 242,000 rows/s with it, and 48,000 with CUBIC.

The importing side alone, against a mock node that discards rows:

| 10 million rows of 16 + 100 to 300 bytes | Rows/s in three runs | CPU per row | Resident memory |
| --- | --- | --- | --- |
| CSV | 914,000, 1,145,000, 951,000 | 2.8-3.7 µs | 0.74 GB |
| JSON Lines | 752,000, 917,000, 624,000 | 3.7-4.6 µs | 0.76 GB |

Measured on 10 vCPUs of AMD EPYC that other work kept busy (load average 38 to 63). With a load average of 21, both formats reached
1.05 to 1.16 million rows/s.

```sh
export JAVA_HOME=/path/to/jdk-25
./currant --version && mvn -q -pl transfer -am test-compile
$JAVA_HOME/bin/java -cp 'transfer/target/test-classes:.build/latest/lib/*' dev.currant.transfer.MockNode &   # prints its address
./currant import rows.csv --address 127.0.0.1:PORT
```
