# The write-ahead log and the proof that a disk is complete

## Problem
A vote needs a flush, so flush time is part of every write. The log must also keep pending entries invisible, replay saved
entries to a peer from a given clock, and tell a torn tail from damage. RocksDB's own log does none of the last three for us,
so RocksDB runs without it. This was decided on function; the two logs were not timed against each other.

## Appending or overwriting
1,000 writes of 4,000 bytes, each followed by `fdatasync`, alternating, on a busy shared disk:

| file | p50, µs | p99, µs |
| --- | --- | --- |
| grows with each write | 709, 553, 448 | 5,136, 3,535, 3,895 |
| written with zeros beforehand | 228, 296, 245 | 1,335, 1,770, 2,751 |

So segments are prepared in the background, or recycled. Preparing costs 210 to 670 ns of CPU per row in a bulk load, until
retention starts to supply old files. A fixed 32 MiB segment would make every idle node 64 MiB large, so the size starts at
256 KiB and quadruples whenever a segment fills within 10 s.

## Torn tail or damage
Recycled files hold old records with valid checksums, and a user's value can imitate a record. Each segment therefore has a
random salt that starts every record. Recovery searches past invalid bytes for the salt: a valid record there means damage.
Each header names the previous segment's last clock, which reveals a lost tail or segment. Damage to the very last record
looks like a torn write; only the marker can tell, and it does.

A damaged log is replaced rather than continued. Otherwise its later records, with their higher `visibleThrough`, would bring the
withdrawn claim back at the next restart. The tests restart twice after each damaged byte for that reason.

## The marker
The first design accepted any log whose last clock was at least the marker's. A counterexample: after a reboot, restore
an old copy, run it with a wall clock that is behind, then restore the newer copy. Its clock is higher, yet it lacks the votes in between. The
marker must now equal the last batch's clock or the one before. A start that finds no proof clears the marker, since
recording the recovered clock would make the following start look complete.

The default directory ignores `XDG_RUNTIME_DIR`. A node started once from a shell and once as a service would have two markers, and the
stale one would vouch for an old copy.

A failed write keeps the proof, because everything acknowledged is still on disk. A failed flush withdraws it, because the page
cache may then show bytes that the disk lacks. On a 100 MB tmpfs filled by writes, the node failed with "No space left on device",
and reopened complete with every acknowledged row once a file was deleted.

## Where the checkpoint lives
The checkpoint clock and the import progress are keys in RocksDB, not files beside it. They are then flushed after the rows that they
describe, and a database that is lost or restored alone takes its claims with it.
