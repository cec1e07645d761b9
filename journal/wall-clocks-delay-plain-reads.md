# Wall clocks that disagree delay plain reads

## Problem
On separate machines, plain reads had p99 16 to 26 ms while the Java client had 5 to 7 on the same nodes. On one machine they have 6.

## Wrong guesses
| guess | why it was wrong |
| --- | --- |
| Plain reads have no second copy to hedge with, so they show a host's stalls. | With polling CPUs the hosts hardly stalled, and p99.9 was only 5 ms above p99. A stall gives a long tail; this was a fixed wait. |
| The voters are too busy; read replicas would be faster. | At read replicas, two regions had 5.4 and 8.1 ms, and the third had 20.2. |
| The wait is one period of the aligned due times, 16.8 ms. | The size matched by chance. Two runs later, with no change, the same nodes had 4.6 to 9.7 ms, and region `b`'s writes were 15 ms faster too. |

## Cause
The machines ran no NTP. A UDP exchange showed that the voters' wall clocks differed by 16, 25 and 41 ms.

A node may assume that the wall clocks agree *or* that the link is symmetric, but does not know which. So `PeerClock`'s bounds cover both estimates, unless the wall clocks would make a packet arrive before it was sent.
A difference below a link's one-way delay, here up to 35 ms, therefore widens the bounds by that difference. A [plain read](due-times.md) of a key that is just changing waits for that width, and so do the replies behind it.
A larger difference is ignored. That would explain why the wait came and went as the clocks drifted, but the differences were measured only once. The processes of one machine share a wall clock, so no local run showed it.

## Decision
The product stays as it is: dropping either estimate would narrow the timing assumption, and give stale reads on an asymmetric link or with a wrong clock.
The deployment guide already asked for NTP, but named only slower writes as the cost of going without. It and the runbook now name plain reads too.
The benchmark's machines run chrony against the hub, which brought the differences under 0.3 ms within 12 s. [The rehearsal](scale-one-shard.md#third-rehearsal) has the runs before and after.

## Test
This is bug 1746. `DueTimeTest.knownIssueWallClockThatIsWrongByLessThanALinksDelaySlowsReads` shows it in virtual time, with an error of 25 ms.
