# Two audits of the caveats, the libraries' contracts and the design

A model that wrote none of the product read it at 490cc4c. It read the gate, clocks, recovery, the log, RocksDB's use, the sockets, RESP,
security, membership and the import. It did not read the estimator, the stream, the row cache, most of the write path or most of the client, nor what was committed later.
[The second audit](#the-second-audit) covers those.

## Faults found and fixed

| fault | how it showed | fix |
| --- | --- | --- |
| **Stale reads at confidence 1 while NTP slews a clock** | `clock_gettime(2)` and `chrony.conf(5)` against the assumed 100 ppm; then 12 of 576 simulated runs | [The rise is charged](clocks-and-versions.md#ntp-slews-the-monotonic-clock). 18,000 seeds, which now draw slews, passed. |
| **A DNS outage took every shard down** | `InetSocketAddress` turns a failed lookup into an unresolved address, which replaced the good one. Three processes with `-Djdk.net.hosts.file`, emptied for 45 s: `UNAVAILABLE` before the fix, `OK` after. | `PeerLinks` keeps the last address of a name. |
| Every user of a host could read the rows | Only the systemd unit set a umask. | New data directories have mode 0700. |
| Only the last of several new directories was flushed | `Files.createDirectories`, read | Each is. |
| An export followed a link at `NAME.partial`, and could truncate a file that another run had just committed | Read; the link has a test | No links, and the name is checked after the lock. |
| A node killed while it extracted RocksDB's library left 17 MB in `/tmp` | Found there | The next start deletes copies older than 10 minutes. |
| A library that cannot be loaded ended the supervisor's thread, and the node stayed `LOADING` | Read; not reproduced | It is a start failure that names `noexec`. |
| `./currant test` did not say that it skipped tests | `valkey-benchmark` was missing | It names the missing programs. |

## Checked without a finding

| subject | source | what was checked |
| --- | --- | --- |
| RocksDB | `options.h`, `db_impl`, `max.cc` at 11.9 (the build uses 11.8.1) | Without a WAL, a flush and an ingestion wait for unordered writes, so a checkpoint is never ahead of its rows. `max` compares bytes, and versions are big-endian. Iterators are not point-in-time, which one comment claimed and no caller needs. |
| Netty | Sources of 4.2.21; for epoll and TLS, of 4.2.8 | The task quantum, `recvAddress`'s results, `recvmmsg`'s slicing. A send error drops one datagram. A write error closes a channel without `exceptionCaught`, so it cannot clear another connection's bytes in the shared writer. |
| RESP | Valkey from conda-forge: 62 inputs, each in RESP2 and RESP3 | 10 inputs differ beyond an error's text. Currant refuses `RESET`, `*-1`, `SCAN TYPE hash`, a quote inside an inline word and `AUTH default x` without a password; accepts any client name or `SETINFO` field and the length `04`; goes on after unbalanced quotes; and says `NOPROTO` to `HELLO x`. None gives a wrong value. |
| File calls | Read against the JDK's contracts, from memory | Flush, rename, directory flush in that order; a failed flush withdraws the marker; no storage thread is interrupted. |
| The datagram handshake | Read | A key depends on 128 random bits of the sender, and its counter restarts only with a new key. A session is adopted once, after its tag is verified. Type and direction are under the MAC, so nothing can be reflected. A replayed challenge names an old session. The labels of derived keys cannot collide. |
| `WatermarkExpiry`, `ClockConfirmation` | Read | A dead or a far peer delays a confirmation by at most its last promise. |
| Replacement at 3 of 5 | [A new test](node-replacement.md#independent-review) | No wrong answer. The new node can reopen several times beside an uninformed peer. |

## Caveats that remain under default settings

| caveat | why it stays |
| --- | --- |
| A hypervisor stops a guest's clocks, and a client without `CLOCK` reads before the first fresh packet. | No clock of the guest shows it. |
| Two nodes' clocks stop together, and a third's link slows by the same time at the same moment. | Found on paper only. It lasts until that peer's next measurement. |
| A memory snapshot that is resumed twice repeats nonces. | It also rolls back votes, so it is outside the fault model. Random nonces would need a new datagram format. |
| An old data directory and its old marker return together, within one boot, after the node ran with another marker. | The peers would have to store each other's incarnations, which changes the log's format. |
| A second run of a finished import overwrites later writes. | That is what an import is asked to do. |
| Lettuce and ioredis resend writes. | The node cannot tell a resent write from a new one. |
| A missing RocksDB manifest is recognized by an English error text. | In another locale the node would fail to start instead of fetching again. Nothing is lost. |

## Design

A cached read passes `Connection`, `CommandExecutor`, `ReadCommands` and `GatedReader` on one thread. A write passes `Dispatcher`,
`WriteCoordinator`, `GroupCommit` and the log. Neither turns back. `ArchitectureTest` keeps the modules acyclic. The only packages
that import each other are in `bench`, through `Timeline`, `TaskGroup` and `RequestSummary`; that was left.

| candidate | outcome |
| --- | --- |
| `ReplicaSupervisor` also kept members, keys and addresses | Split into `PeerLinks`, which exposed the DNS fault. |
| The simulation's `Call` and `TrafficCall` | Share `RecordedCall`. A seed's trace is byte for byte the same. |
| `WaitingReads` and `DeferredReads` | Kept. They run on different threads, and the second exists to [keep work off the first](overload.md). |
| The accessors of `CassandraCluster` and `CurrantCluster` | Kept: two one-line methods each. |
| `Connection` (400 lines), `Peer`, `Replicator`, `LocalCluster` | Over 300 lines, and not split, because other changes to them were in progress until the final measurements. No method is over 70 lines. |
| Unused code | Two methods deleted. Two more are public API. |

## The suite on two cores

`taskset -c 30-31 ./currant test` in a fresh clone of 490cc4c took 21 minutes, with other work on the same two cores. One test failed: the
negative control of `DistributedBenchTest` found 40 stale reads of the 50 that it requires, because reads ran later than the 23 ms for which they
could be stale. Its links are now longer, which makes that over 100 ms. The limit is unchanged, and it passed on those cores.

## The manual's commands

From a fresh clone, the commands of the README and of the pages for users ran to their end, on loopback addresses and other ports, as did `demo`.
Benchmarks ran only until they had started. Not run: the systemd installation, `sysctl`, `ip route`, `chronyc`, the Cassandra suites and `bench --hub`, which has a test.
Four blocks called plain `java` or `mvn`, which fail where the default JDK is older; they now set `JAVA_HOME`.

A rolling upgrade from 490cc4c, with imports by both versions after each node, ended with equal digests. The new client cannot use an old node: an import
waited without an error for the 25 s that it was given. The changelog has that among its upgrade steps.

The comparison's feature cells were checked against Cassandra's and ScyllaDB's documentation in their repositories, AWS's pages on global tables, and Valkey's `WAIT`
and `READONLY`. Two needed a condition: DynamoDB's conditional writes and Currant's `CONFIDENCE 1`. ScyllaDB was checked for its consistency levels only.

## The second audit

Another model read b2ee76f: the write path with batches and their staging, the stream, idle heartbeats, the estimator, the gate, the row cache, row buffers and sorted files,
catch-up, requests, reply queues, forwarding, the whole client, the import and the configuration parsers. It then read the changes up to c47da22.
It found no wrong answer and no lost write.

| fault | how it showed | fix |
| --- | --- | --- |
| **The Java client took a node that is catching up for a ready one**, since 86383eb | It compared the probe's error with `LOADING`, which `CurrantException` turns into `UNAVAILABLE`. Each request went to that node first and failed over after its refusal, so the existing test, which checks only the answer, passed. | 9748abc. `loadingNodeGetsNoRequests` lets the loading node answer, and fails without the fix. The gain in latency was not measured. |
| **A DNS outage made the client lose its addresses** | The first audit's fault, in the client. Two nodes with a host name, a seed with an IP address, and the client's `-Djdk.net.hosts.file` emptied while one node restarted: `UnknownHostException` before the fix, the value after. | 9748abc. A refreshed topology keeps the last address of a name. |
| **An import into a stopped shard did not end**, in the unreleased c47da22 | A slow shard gets one request at a time, so a window failed at 256 rows per 20 s. Three importers ran while their only node got SIGTERM: that one still ran after 221 s, the one from before the change exited after 97 s, and the fixed one after 79 s. A first try with `kill -9` showed nothing; rows that were sent are `UNKNOWN`, and are not repeated. | A request that no replica accepts takes the shard's waiting rows with it. Once a row has failed for good, expired rows are not sent again. |
| `backup -` and `export -` wrote a local file named `-` | `export -` by hand. In a pipe, the receiver got one line of text, and the exit code was 0. | 2add0fc. `-` is standard output, or input for `import`. |
| An invalid `MERGETOPOLOGY` argument got `UNAVAILABLE`; a missing file printed a class name; an unknown command listed no commands | About 40 command lines and 50 `redis-cli` commands, most of them wrong on purpose | 2add0fc |

### Suspicions that were wrong

| suspicion | why it is harmless |
| --- | --- |
| A sorted file is lost after a checkpoint has passed it. | In RocksDB's source at 11.14, `SstFileWriter::Finish` flushes the file, and the ingestion flushes the link and the directory. |
| Each `setOptions` of a load leaves a file behind. | RocksDB keeps the last two. |
| An ingestion misses an unordered write ([RocksDB's 6026](https://github.com/facebook/rocksdb/issues/6026)). | Fixed in 2019. |
| A batch with the largest key and value exceeds a stream record. | Its headers take 35 of the 40 bytes allowed. |
| A quorum read of a large row in a pending batch never ends, since the stream names the batch's version and not the row's. | The next attempt finds the visible row. |
| A lock-free cache read returns reused memory through an index table that has grown. | It reads the reuse epoch before the table's size. |
| Batches pile up for a peer whose TCP port is blocked. | A transfer is dropped after 2 s, and at most half a stream buffer is sent ahead. |

A one-off script also compared three processes on two cores with a model for 170 s: 2 MiB of cache, 16 MiB of log, tagged `CMSET ... BULK` with empty and 1 KiB keys and
values at each size boundary up to 1 MiB, deletes, and four `kill -9`, two with a wipe. Of 370,332 saved rows and 91,322 reads, no answer was wrong, and the digests were equal.
1,521 rows were refused as sent during a pause.

### Input files

220 variants of a settings file, a topology, a scenario, two CSV files and a JSON Lines file, as editors and spreadsheets save them, caused no crash and no silent misreading.
Each rejection names its line or field. Four variants change a stored value without a warning, as they should: reordered or added fields, and a number in quotes.

### Left as it is

| finding | why |
| --- | --- |
| RocksDB drops a sorted file from the page cache while it writes it, so rows from a snapshot or a load are first read from the disk. | Seen in the source only. Data in tmpfs hides it. |
| The log has no size limit while `visibleThrough` stands still, as on a node that gets the stream but cannot reach a donor's TCP port. | Read, not reproduced. Those segments may be needed; `CurrantNodeNotReady` and the disk alert cover it. |
| `cluster status --check` passes for a node that is cut off from its peers. | It is documented behavior. The runbook now says to check the peer table before stopping a node. |

### Design

| candidate | outcome |
| --- | --- |
| Package cycles in `bench` | Removed. `ArchitectureTest` now forbids a cycle between any packages. |
| Four copies of a default `ReplicaConfig` | `ReplicaConfig.createDefault` |
| `Connection` | Lost `FlushScheduler` and `StalledInput`, and has 362 lines. Reading, executing and flushing share the pause state, so they stay together. |
| The 40 longest of 222 repeated runs of lines | Apart from the configuration: constructors, accessors, option annotations and test set-up. |
| The rule that a failed lookup keeps an address, in `PeerLinks` and the client's `Topology` | Written twice, three lines each; only `protocol` is shared, and it has no sockets. |

From a fresh clone of 6eb8fa9, `dist`, the README's cluster commands, the Java example, `/metrics` and a backup through a pipe ran from the unpacked archive. `demo` and the Python example were not run again.
