# Bug 510: a small MTU stops writes

## Problem

A full stream segment made a UDP payload of up to 1,400 bytes: 1,428 with IPv4, and 1,448 with IPv6. A tunnel that drops larger
packets without an ICMP error passed heartbeats, but no full segment. A stream is ordered, so one value of 1,200 bytes stopped every later write.

## Options

| Option | Verdict |
|---|---|
| A setting | The default stays wrong, and the operator learns of it in an outage. |
| Probe each path for its MTU | A segment keeps its size once it is numbered, and parities span three. A path that shrinks would need segments to be cut again, and stalls until a timeout. Not built. |
| Clear the DF bit | IPv6 routers never fragment, and gateways that drop large packets often drop fragments. |
| **One size that fits every path** | No state and no detection. It costs more packets. |

The payload is now at most 1,152 bytes. That is an IPv6 packet of 1,200: IPv6's minimum MTU of 1,280, less 80 for a tunnel.

The first plan was to change only that constant. But a quorum request for a key of 1,024 bytes is a section of 1,056, and does not fit behind the header. A lower key limit
would break stored data, and a lower limit of quorum replies would widen [bug 74](bug-74-importing-read-replica.md). So those two sections keep their limits, and
`PacketFragments` sends such a packet in two halves. The halves carry the packet's hash, so no counter has to survive a restart, and halves of different packets never form one.
Fragments are made before encryption, so each is authenticated, and the simulation runs the same code. Segments are never fragmented, since that would double their loss rate.

Release 0.2.0 reads segments of any size, but no fragments. So the smaller segments apply at once, and fragments from feature level 2.

A first version fragmented in `PacketWriter`, before `Peer` wrote the feature level into the packet, and no fragmented reply arrived. Only `SmallMtuTest` noticed; the seeds passed. Fragmenting is now the last step.

## Cost

A segment holds 982 bytes instead of 1,230, so a saturated stream sends 25% more datagrams. Consecutive ones still pass the kernel in one segmented send. The CPU time was not measured.
`WriteOverloadTest` limits its link in packets: at 8 per millisecond, its goodput under overload fell from over 36,000 writes/s to 24,000-26,000. It now has 10, which carry the same bytes.

## Tests

`SmallMtuTest` failed before, for values from 1,000 bytes. `network/small_mtu_stops_writes.py` now runs with an MTU of 1,200, and also reads the longest key by quorum.
