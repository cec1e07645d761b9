# Write order without clocks

## The problem

Up to e6180f52, a coordinator stamped a write at once, above its estimate of the peers' clocks, and proved afterwards that the stamp was high enough.
That took four proofs and three thresholds (`StampVerifier`, `StampLimits`). Suspends of 20 ms still lost writes (bugs 118, 127, 215, 220 and 300), and a pause of 100 ms
gave `UNKNOWN` to the writes of a flash sale (138, 224, 301, 361 and 440). Each new threshold traded one kind of bug for the other, because a stopped clock and a slower link look alike.

## The rules

`ClockQuorum` asks the peers first, as the ABD register does.

1. Each status carries `clockAtEcho`, the sender's version clock when the echoed packet arrived, and `reservedClock`, which is at least 16 µs higher. The sender advances its clock to that, and caps it at the clock from which it would restart.
2. A write waits until N-W voting peers echo a packet that was sent after its submission (`FloorWait`). Their clocks are its *floor*.
3. Its stamp lies just above the floor. A stamp at the coordinator's current clock would need another round trip for rule 4.
4. It is logged and sent only once W voters, the coordinator included, have reserved its stamp (`CommitWait`). At 2 of 3, one packet meets rules 2 and 4.

The N-W+1 voters of a floor and the W voters of a reservation share one. So a write is stamped above every write that was logged before its submission.

| Case | Why the order holds |
| --- | --- |
| A voter restarts | It resumes one second above its last log batch, and reserves nothing higher. A stalled disk therefore stops its reservations. |
| A voter loses its disk | It gives no floor and no reservation until it votes again. By then it has merged the clock of another voter of each reservation. At W >= 3, a reservation counts under the same incarnation rule as a vote. |
| W = N | The floor is the local clock, and rule 4 takes the round trip. |
| A batch | It makes its round trip while its rows are staged. Rule 4 covers its highest version. |
| `AFTER`, a slot's opening, a control row | Each raises the next stamp. That write then waits one more round trip for rule 4. |
| A purge | A bulk write's stamp lies at most 1 ms below the reserved clock, however long it has queued. Any write that a purge bound has passed is refused. |

## Options

A prototype ran two sweeps of scripted faults:

| Sweep | e6180f52 | Rules 2 and 3 alone | With rule 4 |
| --- | --- | --- | --- |
| A lower version after a hidden clock stop | 134 of 154 | 0 of 146 | 0 of 146 |
| An `UNKNOWN` write replaces a later one | Not triggered | 109 of 157 | 0 of 157 |

Two variants without the added round trip failed. If the nearest peer stamps, a retry through the other peer can give one write two versions (reasoned).
If a coordinator stamps at once while all voters are healthy, a resumed one still believes that they are: 36 of 36 stamps were too low.

## Cost

`scenarios/standard.yaml`, reduced to one shard, 10,000 reads/s and 1,500 writes/s for 30 s, on four cores of a shared machine. Each row is one run; those in parentheses ran while the machine was overloaded.

| Write p50, ms | a | b | c |
| --- | --- | --- | --- |
| e6180f52 | 57.6 | 62.0 | 74.8 |
| With these rules, 525a6650 | 73.7 (79.4) | 77.8 (83.5) | 141 (143) |
| With due times too, cadd5f6a (7a010d39) | 76.8 (80.9) | 80.4 (85.0) | 153 (157) |

## What went wrong on the way

- **Admission before the round trip.** The streams then show a write's load one round trip late. In `WriteOverloadTest`, with a deadline of 300 ms, 33,248 writes got `UNKNOWN`.
  A leaky bucket for the writes in their round trip did not prevent that, since the pacer's rate is only a guess until a stream is full. Admission after the round trip gave 13,040.
  Judging a late write by the age of the newest echo, which includes the links' queues, gave 5,521. The rest came from the test's first phase: with twice the latency, its window no longer saturated the link, so the pacer met the burst untrained.
  With twice the window, no write gets `UNKNOWN`; with 1.75 times, 7,143 do. A tenfold burst with such a short deadline on a link that was never full remains a weakness of `Pacer`.
- **The newest status as the floor.** At 3 of 5, the nearest peer's newest clock is above what the second peer has reserved, which costs the difference of their delays (reasoned). The first echo of each peer is kept instead.
- **Always the lowest stamp.** A paced bulk write was then stamped at the last echo of a stalled peer, however old that was. `BulkRateTest` showed it. The first fix forgot that without peers the reserved clock lies a second ahead, and so ran the clock ahead at N = 1. The seeds showed that.
- **A floor from a recovering voter.** The prototype asked whether the peer votes when it sends the status. It must have voted when the echoed packet arrived.
- **A fresh stamp for every write that had waited** lost writes ([bug 702](bug-702-closed-write-is-stamped-after-a-pause.md)), and the queue's order was taken for that of submission ([bug 701](bug-701-simultaneous-writes-get-no-floor.md)).
- **Scripts that still passed.** A write behind a cut is no longer logged, so several scripts stopped reaching their faults. Only their planted bugs showed that.
- **A flag that requests an echo.** An immediate echo for every write took 714 packets/s per link in the prototype, and did not lower p50. No flag is needed: a waiting write ends the idle mode, and the peers follow that.
