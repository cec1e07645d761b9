# Building the catalog from the manual alone

A model that had seen neither the source nor this journal read `README.md` and `docs/`, and built the [guide's](../docs/catalog-guide.md) service twice: as a Maven project of its own against the
archive of 5deffec6, and with redis-py 8.1. It used a local cluster of three regions on three shared cores. No person has tried the manual.

## What it ran

| Step | Result |
|---|---|
| `./currant dist`, `cluster start`, the README's three commands | As documented |
| An item, a page in another region with the writer's cookie, a malformed and an empty cookie | As documented |
| 120 buyers in three regions for 50 units | 50 `SOLD` and 70 `SOLD_OUT` in 0.3 s |
| A sale price that ends after 2 s; feed events out of order, and after a delete; `IFVERSION` from two regions | As documented |
| With `c` cut off: a page, a page with a fallback, a purchase in `c` and in `a` | `DEADLINE` after 1 s; an answer after 6 ms; `RETRY`; `SOLD` |
| Every command of the guide's table for Redis clients | As documented |

It found no fault in the product.

## What stopped or misled it

| Problem | Change |
|---|---|
| **Stopped:** the guide said to copy the repository from the example's `pom.xml`. Its URL is relative to the archive, so the build failed, and a checkout has no such repository. | `java-client.md` has the XML, and says what to copy. The trial's project builds with it. |
| **Stopped:** redis-py's `pipeline()` is a transaction, so the guide's page failed. The remedy was on another page. | The guide names `transaction=False`. |
| `cluster start` was silent for 30 s, of which the warm-up took 25. | The page says that it can take that long on few cores. |
| The guide said to restock by an increment, without code. On a missing item, that created a hash without a price, and the page showed `null (1 left)`. | `restockItem`, with that warning |
| The guide said that a fallback keeps listings up in a cut. It did not for a shopper whose cookie had a later write from another region. | The guide says so. |
| `editDocument` passed null for a missing key, and the trial stored `nullxy`. | The guide says so. |
| redis-py returned the errors inside `TAG` replies instead of raising them, and removed `ERR` from the message. The confidence was a string. An error has no token. | Notes in the guide |
| `comparison.md` said that Currant has no conditional writes. | Corrected |

## The review that followed

The same model then read every page as a reference.

- Rules that had been compressed into one sentence became tables or steps: readiness, the client's failover, who answers a read, giving up on a write, and the changes feed.
- Commands that only the tools send, and `MAXVERSION`, moved from `commands.md` to `client-protocol.md`.
- The thresholds by which a node tells a half-close from a timeout are now only in `AbandonmentDetector` and [bug 6](bug-06-abandoned-write.md).
- Two pages compared Currant with Valkey, with different ratios. Figures of old builds moved to [a file of their own](earlier-figures.md). Their benchmarks need 6 to 32 idle cores, and were not repeated.

It also ran the operator's pages on three nodes with TLS: deployment, a named user, import, export, changes, backup, a password's rotation and monitoring. All worked as written.

## Leftovers

| Search | Found |
|---|---|
| Methods and fields that no compiled class refers to | Nine methods, now deleted. The unused ones in the client are its public API. |
| Settings that no code reads | None |
| Names in the docs and in comments that the source lacks | One renamed method in a test's comment |
| Scripts and scenarios that nothing names | `benchmarks/rolling-restart.sh`, which a fault of `bench` had replaced. Five other scripts are now in `benchmarking.md`. |
| Runs of six equal lines | A second RESP client in the network reproductions, now deleted. The others are fixtures of tests, options of commands and short overrides, and stay. |
| Planted bugs whose text no longer occurs in the source | 2 of 241, at which `run-planted-bugs` stopped. Both were adapted, and all 241 then compiled. **No seed has caught either since:** 400 ran for the server's, and the importer's search ended at seed 773, which at 624de6e7 failed without it too. |
