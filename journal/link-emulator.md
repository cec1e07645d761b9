# The link emulator

## Problem

The gate depends on the timing of links, so tests need unequal delays, loss and cuts between real processes, without root. `netem`
needs root, and this kernel lacks it. A relay that only delays TCP bytes hides the main cost of loss: one missing segment stalls all
that follows it. A transport compared on such a relay would look better than it is.

## Design

- **A user-space relay with a model of TCP.** `TcpSender` turns byte counts and times into arrival times, and `StreamFlow` delivers
  in order, which produces the stall. A lost segment's retransmission time is not fixed at the loss: it starts at the tail-loss timer
  and moves earlier as later segments are sent. A fixed penalty would have to be either about 70 ms or about 270 ms at a 70 ms round
  trip, and the kernel shows both, depending on the traffic.
- **Netty's epoll transport,** for timers finer than `Selector.select`'s milliseconds. The alternative of a `parkNanos` thread beside
  a selector was not built: it needs a second mechanism for TCP backpressure.
- **Separate threads** for datagrams, client streams and peer streams, so that a bulk copy is never ahead of a watermark.
- **A flow keeps 1 ms queued at a bandwidth cap,** not its window. A 32 MiB window in a shared queue would drop every datagram.

## Comparison with the kernel

Two network namespaces joined by tap devices and `wirefilter -d 35 -l LOSS`, Linux 7.3, against the emulator at the same 70 ms
round trip. One C program drove both: 200-byte timestamped messages with `TCP_NODELAY` at a fixed rate for 60 or 90 s, or a bulk
stream. One run each, on a 32-vCPU virtual machine shared with other work. "Late" is more than 10 ms above the minimum.

| Messages/s, loss | | p50 ms | p90 | p99 | p99.9 | mean | late |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000, 0.1% | kernel, BBR | 35.3 | 40.9 | 149 | 231 | 41.0 | 9.4% |
| | emulator | 35.3 | 37.2 | 99 | 123 | 37.8 | 5.3% |
| 1,000, 1% | kernel, BBR | 40.3 | 101 | 171 | 227 | 59.3 | 47.7% |
| | emulator | 44.5 | 100 | 125 | 173 | 59.0 | 49.8% |
| 20, 5% | kernel, BBR | 35.5 | 105 | 208 | 462 | 49.1 | 17.9% |
| | emulator | 35.5 | 59 | 156 | 225 | 46.1 | 14.3% |
| 3, 5% | kernel, BBR | 35.6 | 37.0 | 324 | 327 | 45.6 | 3.4% |
| | emulator | 35.4 | 35.8 | 306 | 306 | 42.8 | 2.7% |
| 1,000, 1% | kernel, CUBIC | 324 | 734 | 1,143 | 1,522 | 353 | 91.6% |
| | emulator, `cubic` | 40.5 | 99 | 108 | 166 | 57.3 | 47.5% |

| Bulk, MB/s | no loss | 0.1% | 1% |
| --- | --- | --- | --- |
| kernel, CUBIC | | 0.87 | 0.21 |
| emulator, `cubic` | | 0.79 | 0.25 |
| kernel, BBR, default buffers | 33 | 25 | 20 |
| kernel, BBR, 32 MiB buffers | 56 | | 39 |
| emulator, `bbr` | 473 | 233 | 176 |

- Against BBR the mean agrees within 8%, and the lone-segment timeout within 6%. The emulator's p99 is up to a third too low. A
  probable cause, not isolated, is that the kernel also loses acknowledgements and pauses to probe the round trip.
- CUBIC's bulk throughput agrees within 20%.
- **The model is wrong for small messages under CUBIC.** It limits bytes, and 200 kB/s is just under its limit of 250 kB/s. Linux
  counts packets and has a limit of 210 kB/s, so it queues. `cubic` is good for bulk throughput and optimistic for latency near the limit.
- **Bulk BBR is not validated.** Larger buffers raised the kernel's rate only to 56 MB/s, probably the limit of `wirefilter`. The
  emulator's figures are what a 32 MiB window allows when each loss holds it for one or two more round trips. They assume tuned hosts.

`bbr` is the default because BBR is what a deployment on lossy links must use: CUBIC is 95 times slower at 1%. Both errors favour TCP,
so a result of "datagrams beat TCP" on the emulator holds on a real link; the opposite result would need a real link.

## Accuracy and cost

The same program over UDP. Load average was 3 to 7 from other work, and loopback alone had a p99 of 1.2 to 1.9 ms.

| Load | Added to the configured delay: p50, p99 | Emulator CPU |
| --- | --- | --- |
| none | | 0.015 cores |
| 3,000 datagrams/s over 6 links | 0.27 ms, 1.7 ms | 0.37 cores |
| 30,000/s | 0.23 ms, 3.4 ms | 2.3 cores |
| 210,000/s, none lost | 0.24 to 0.38 ms, 3.3 to 5.1 ms | 4.2 cores |
| 2,000/s beside 473 MB/s of TCP on another link | 0.20 ms, 2.9 ms | 1.1 cores |
| 2,000/s beside saturating TCP on the same 100 Mbit/s link (11.6 MB/s), none lost | 1.6 ms, 2.2 ms | |

The minimum is 0.03 ms over the configured delay, and the six links' medians were within 0.04 ms of each other, so the emulator adds no
asymmetry that matters beside a clock error of 2 ms.

Wrong guess: that 120 µs of CPU per datagram at low rates meant a spinning timer. It is two thread wake-ups per datagram, two thirds
of it in the kernel; the C program pays 63 µs for its own two. `-XX:+UseSerialGC` and C1 alone changed the CPU by less than a quarter and
the median by less than 0.1 ms, so the emulator keeps the nodes' collector.

## A defect in Netty's epoll handler

A 48 MiB transfer followed by a half-close was sometimes reset, with `epoll_ctl` failing with ENOENT. In Netty 4.2.21, a socket that
waits for no event is deleted from the epoll set but stays recorded as added, so the next change is a modification of a missing entry.
It needs a half-closed socket and then a blocked write or a resumed read. `halfClosedClientReceivesALargeReply` reproduces it;
`HalfCloseSafeIoHandler` keeps the socket in the set, and can go when that test passes without it.

## Accuracy at release 72d2396

On a shared 32-vCPU AMD EPYC virtual machine, at a configured one-way delay of 35 ms; loopback alone takes 0.03 to 0.07 ms.

| Load | One-way delay, p50 | p99 |
| --- | --- | --- |
| 500 datagrams/s | 35.25 ms | 36.1 ms |
| 210,000 datagrams/s over 6 links, none lost | 35.35 ms | 38.6 to 40.1 ms |
| 2,000 datagrams/s beside 473 MB/s of TCP on another link | 35.20 ms | 37.9 ms |
