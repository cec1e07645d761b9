# Expiry and the row format

A sale price must end by itself, and Spring's `@Cacheable` needs a TTL. Three copies with three clocks must agree that a key is gone, beside updates that can extend its deadline, and reads of the hottest key must not stall.

Since feature level 3, [a later design](expiry-design.md) replaces the rewrite before each deadline, which remains as its fallback.

## The row format

Rows gained a result flag, a type, a deadline, a "final" flag and a sequence number; tombstones keep the first and the last.

| Option | Outcome |
|---|---|
| A field for each attribute in the log, streams, batches, buffers, RocksDB and the cache | Six encodings to keep in step. Rejected. |
| A header inside the value, which every reader strips | One forgotten call hands header bytes to a client. Rejected. |
| A header before the value in every stored form, decoded into `Entry` and `Row` fields | Chosen. `RowBody` encodes it once, and `getValue()` never sees it. |

Bit 30 of the existing length announces the header; RocksDB uses marker 2. The cache's lengths had no free bit, so it uses the sign of the version. A plain row keeps its bytes, which `RowFormatTest` pins.
A tombstone with a sequence number is never purged.

## Who decides that a key has expired

Only a committed row does. A copy that compared the deadline with its own clock could report "missing" while a `PERSIST` is in flight, and the key would return.
Waiting for a tombstone costs every read one update's latency, 140 to 200 ms, and stalls the reads behind it on a shared connection.
So the sequencer rewrites the row 90 ms plus three round trips early, with a *final* deadline. Updates on that base wait for the deadline, so each copy may report the expiry alone. A second rewrite stores the tombstone.

### The version of an expired row

It must be above the row's version `t`, or a session could not tell that it went backwards. It must not be above any write that replaces the row.
The deadline itself fails: a plain write stamped between `t` and the deadline can commit late. The unused replica index 6 fails for a write in the same 8 ns tick. `t + 1` is never above a later write.
It could equal one, the next voter's write in the same tick, so results and writes use different ticks ([bug 1090](bug-1090-expired-version-equals-a-write.md)).

### The instant of expiry

Plain reads are linearizable, so no read may return the value after another has returned "missing".

- Each copy's own clock: clocks differ by the clock error, so reads go backwards for that long.
- Treating the deadline as an installation, and waiting until it is settled: correct, but reads wait one hold, about 40 ms.
- Chosen, `ExpiryClock`: the key expires when W voters' shard times have reached the deadline. A read returns the value if it started before any voter that it hears can have reached it, and "missing" once W voters certainly have. In between it waits. `ExpiryTest` bounds that wait by 8 ms.

The shard's time can differ from Unix time; [bug 901](bug-901-corrected-wall-clocks-shift-expiry.md) added the conversion.

A `QUORUM` read also waits until W streams have passed the deadline, so it rests on no clock. A token covers the deadline once its session has seen "missing".
A read that started before the deadline and ends after it starts again: the gate did not cover a write just before the deadline, so the key may never have been missing.
A read replica cannot request a rewrite, and forwards the read of an overdue row that is not final.

## The index

Deadlines are keys in RocksDB, written in the same batch as their rows, and rebuilt for imported slots by the scan that rebuilds the tombstone index. Memory holds only the next seconds, at most 32 MiB.
The first design had one entry for each write. A key that is rewritten with a 30-day TTL would leave an entry each time: at 60,000 writes/s and 30 bytes, 4.7 TB.
Now a TTL of a minute or more is first indexed at a time rounded down by up to half the TTL, with a phase for each key, so that a key's writes share a few entries and no two keys come due together.

## Carriers

- **Wire.** Release 0.2.0 refuses unknown options, and a new `backup` must work before an upgrade. So the client asks for attributes with `MAXVALUE`, which that release ignores on `CSCAN`, `CHANGES` and `LEASE`.
- **Text files.** New columns would change the header of every export, and would capture a catalog's own `type` column on import. The attributes are words in the existing `encoding` field, which an earlier importer refuses row by row.
- **Backups** flag a row with attributes in its key length, so a backup of plain rows is unchanged.
- **Near cache.** The final rewrite ends a row's lease like any change. In case a fault delays that, the client also drops the row after 7/8 of its remaining time, less 100 ms.

## 5,000 expiries a second

`scenarios/expiry.yaml` at 25474d29, with three voters and the load generator on six vCPUs of a busy Intel Xeon, one run: no request failed, and read p99 was 2.6 ms in each region. The hottest key expired every 3 s.
The nodes used 2.1 cores, with 20,000 reads/s. An earlier run on three busy cores had failed half of its requests, which that CPU time explains. The run does not check the replies, or that the space is freed.
