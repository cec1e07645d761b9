# The load generator and the demo's load

## Problem
A closed-loop generator slows down with the system and hides its stalls. An open-loop one charges its own delays to the
system, so it must be cheap, and it must report them. Faults must be reported separately without excusing anything else.

## Decisions
Each was chosen by the reasoning given; the alternatives were not built.

- **One generator thread per region, parked between arrivals.** Spinning would be more punctual, but takes three cores,
  and the demo must run on two. The p99 of the send delay is in every report.
- **The clients' I/O threads only verify the value and append to primitive arrays.** Histograms, grouping and the checks
  run on the analyzer's thread, which swaps the arrays every 50 ms.
- **Requests are classified after they complete,** by overlap with fault periods. Classifying at the send would count
  the requests in flight at a kill as ordinary errors. The price: a request that spans two consecutive faults is treated
  as if they were simultaneous (6 of about 40,000 requests in a run with six faults).
- **Bulk writes and final reads have their own clients,** so that measured requests never queue behind them.
- **A limit on something that was never observed is missed.** A node that never serves locally fails `recovery_s`, and a
  run that never saturates fails `min_goodput_percent`.
- **Errors are listed by message.** The first real run failed 85% of its requests, and the count alone said nothing
  about why.

## Measured
All on a 32-vCPU AMD EPYC guest that other clusters shared, at load averages of 35 to 60. Each figure is from one run, and
the tails show that contention more than they show Currant.

`bench scenarios/standard.yaml --keys 300000 --reads-per-s 200000 --duration-s 20` delivered 200,009 item reads/s with no
error after the warm-up, on 2.25 client cores. Read p50 was 1 ms and p99 31 ms; the generator's send delay p99 was 8.5 ms. With
1,500 reads/s it was 3.0 ms, so most of it is probably waiting for a core. It has not been measured on an idle machine.

## The demo's load
The three ways to read run at once on one cluster, so they meet the same writes, and two runs suffice for six rows.

| cores | peak reads/s | result |
| --- | --- | --- |
| 2, shared | 5,625 | A wrong guess: 39% to 65% of the items failed. Three nodes, the emulator and the generator compile their code on the same two cores. This run also predates a fix of the replication stream's retransmissions. |
| 2, shared | 1,500 | With the hold, no errors in the far region and a dynamic p99 of 24 ms. Without it, still overloaded. 148 s in all. |
| 32, shared | 12,000 | Without the hold, first-replica reads had 2,880 stale in the worst window and dynamic reads none. Each run had one burst of errors, whose cause was not found. 128 s in all. |

An overloaded run would teach the wrong lesson, so the demo then says that it was overloaded and omits its conclusions.

## One generator
`bench` and the comparison each had a Poisson loop, a page mix and Zipf samplers. Both now use `bench.mix`. Their datasets and recorders stay apart: `bench` puts a write id in
each value and records a history, while the comparison's fixed value per key lets any store be checked, and a load be repeated.

The simulation's fault seeds and traffic scenarios likewise share `simulation.load`. The trace of fault seed 11 was identical before and after. Traffic scenarios now draw the key
before the region, so their seeds give other runs. The clients stay apart: a fault seed keeps every value and its whole history, which millions of requests cannot.
