# Checking a history while it is recorded

## Problem
A soak sends 100,000 reads/s for an hour: 360 million reads. The stale bound is about every sliding window, so
sampling is no option, and the checker runs beside a latency measurement whose limit is 10 ms.

## Options
| option | cost | outcome |
| --- | --- | --- |
| Keep every record and check at the end | 56 bytes x 360 million = 20 GB (computed) | Rejected without building it. |
| Spill to disk and check at the end | The same 20 GB, written to the disk whose fsyncs are being measured | Rejected without building it. |
| Check behind a moving horizon | Measured below | Chosen. |

## Design
Each operation is two events, its send and its receipt. The checker sorts the events before a *horizon*, a time before
which every sent request has completed, and replays them. Every outcome is then known at the send event, which makes
each check a comparison with one number:

- At a read's send, the key's highest acknowledged version says whether the read is stale.
- At a read's receipt, every write that it may legally return has been replayed, so no check needs to be deferred.
- At equal times sends go first, so that neither operation counts as preceding the other. Simulated time has many ties.
- Only writes that overlap can share a version without also breaking the version order, so the uniqueness check keeps
  only the writes in flight. `UNKNOWN` writes get their version from the first read that returns them, and are compared
  with all acknowledged writes once, at the end.

The horizon is exact. "Now minus the deadline" would be simpler, but is wrong just when the client stalls, so each
recorder counts its requests in flight per 67 ms of send time. An operation that arrives behind the horizon is an error.

A window with mixed p gets the sum of 1-p as its budget. That alone lets reads at p = 0.9 hide stale reads at 0.9999,
just as quorum answers or a healthy region dilute a bad one. So there is a series per region, per p, and for
single-replica answers, and each dilution has a test. The sale key's own series is reported and not enforced: its reads
are not consecutive dynamic reads.

## Measured
A synthetic hour (360 million reads, 10.9 million writes, 1 million keys, three sessions), generated and checked on one
thread with `-Xmx600m -XX:+UseSerialGC`, on a shared 32-vCPU AMD EPYC guest, one run: 331 s, or 1.09 million reads/s,
with 274 MB live at the end.

## Limits
- One thread checks, so a run above about 1 million successful reads/s builds a backlog. It fails with a message when the
  backlog would take a quarter of the heap. The checker has not been profiled.
- A nil carries no write id. An `UNKNOWN` delete is therefore matched by count: a key may show as many unexplained
  delete versions as it has `UNKNOWN` deletes. Their version order is not checked.
- Staleness counted from the Wth vote needs times that only the servers have, so this checker cannot report it.
