# One clock for intervals

## Problem
Nodes measured holds, watermarks and the version clock with `System.nanoTime`, which is `CLOCK_MONOTONIC`. NTP changes that clock's rate by up to a twelfth, and it stops in a suspend.
Each allowance for a slew lengthened the hold, and still left a case open: bugs [31](bug-31-unseen-slew.md), [223](bug-223-slew-sheds-requests.md) and [225](bug-225-slew-behind-a-cut.md).
Suspends gave the stale reads of bugs [10](bug-10-stopped-clock-without-clock-option.md) and [433](bug-433-stale-read-at-a-read-replica.md).

## The clock
Linux has no clock that is both unslewed and running in a suspend, so `IntervalClock` adds `CLOCK_BOOTTIME` minus `CLOCK_MONOTONIC` to `CLOCK_MONOTONIC_RAW`.
The times are for one reading, in four alternating loops of 10 million on a busy machine.

| option | ns | verdict |
| --- | --- | --- |
| `System.nanoTime` | 43 to 48 | The problem above. |
| `CLOCK_MONOTONIC_RAW` alone | 54 to 60 | Misses suspends. `CLOCK_BOOTTIME` alone is slewed instead. |
| All three clocks at every reading | 170 to 182 | A preemption between two of them also makes the sum step back. |
| Measure the suspended time on a timer | | The first read after a resume can precede the timer, and that is the stale one. Not built. |
| **The raw clock and `CLOCK_REALTIME_COARSE`; the suspended time only when the latter has changed** | 68 to 75 | A resume updates the coarse clock before any process runs. |

A socket read with cached reads used to take two readings, and the gate now reuses the first. By these figures that is about 70 ns instead of 90. Throughput was not compared.

The simulation runs the same class on simulated kernel clocks, and gives clients the slewed one.

The first build passed every script for the wrong reason. The foreign function API's default lookup takes `clock_gettime` straight from the C library, so the scripts' `LD_PRELOAD` faults never reached the node.
Only the expected failure with every clock stopped showed that, by passing too. The node now resolves the function as the JVM does.

## The drift bound
NTP no longer removes an oscillator's constant error, so the assumed drift between two nodes rose from 100 to 500 ppm, and seeds draw up to 250 ppm per machine. That figure is a choice, and no
fleet was measured. It adds under 0.2 ms to each bound of a measurement that is 250 ms old. A larger drift is still charged as far as packets show it.

The version clock used to slew back by only 100 ppm. The shard follows its fastest oscillator, so at 250 ppm it would have left the wall clocks by 13 s a day. It now slews by 500 ppm both ways,
and `WriteFence` allows for that.

A connection's `CLOCK` baseline must fall by what the node's clock gains on the client's, or an idle connection would hide a later stop. That gain used to be measured against the peers, which can now all be fast together.
`OscillatorGain` measures it against the wall clock instead. Charging the full drift bound would have delayed the first read after an idle minute by about 20 ms, and was not built.

## What was deleted
The three deductions for unseen slews in `Peer` and `PeerClock`, the extension of the hold for them, and the deduction of gained time in `HybridClock` and `WallClockQuorum`.
The allowances for clients' clocks stay, since leases and `CLOCK` run on `System.nanoTime`.

## Wall clocks now move against the interval clock
Wall time minus monotonic time used to change only in steps, and `PeerClock` adopted a measurement only while the difference of the two nodes' values was stable. With the raw clock that rule fails twice:

- While one wall clock slews, nothing is adopted, and after 30 s every read needs a quorum.
- While all wall clocks slew together, as for a leap second, the difference is stable but wrong. The peer's value is one link delay old, so the error is a twelfth of that delay: 5 ms at 60 ms.
  On an asymmetric link, the wall clocks are the only correct estimate.

A measurement now covers every value that either wall offset had while it was taken. That needs no assumption about the rate of a slew. It costs a longer hold only while wall clocks slew fast
and are within a link delay of each other: about 18 ms on a 70 ms round trip, by arithmetic. `PeerClockTest` has both cases.

## Limits
- A hypervisor can stop every clock without telling the kernel. Bug 10 remains for that case, and so does the code that detects a stop from packets and from `CLOCK`.
- A kernel that has only a real-time clock of one-second resolution measures a suspend that coarsely. A shortfall is a hidden stop. An excess moves the version clock ahead. Neither was tried on hardware:
  the scripts imitate a suspend through `LD_PRELOAD`.
- Netty's and the JDK's timers still follow `CLOCK_MONOTONIC`. The replica and a forwarder's report of `UNKNOWN` read the interval clock again when their timer fires.
  Storage compares its `System.nanoTime` values only with each other.
