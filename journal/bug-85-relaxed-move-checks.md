# Bug 85: the simulation's checks were relaxed for slot moves

A model's review of the test history found three relaxations in 89ae6cce.

| check | before | now |
| --- | --- | --- |
| `DiskCopyCheck` | W copies in any shard | W copies in the key's owner. In a move, the source needs them until `RELEASED`, and the destination from `READABLE` on. |
| `AvailabilityCheck` | A node that was unhealthy in one shard was excused in both. | A request is excused only by the shards that it was sent to and by its key's owner; by both if it was rerouted or its key is moving. |
| `MoveGenerator` | No abandoned writes in a seed with a move | `AbandoningClient` keeps one fence per shard. It does not reroute a write whose slot is refused, and that refusal does not count toward availability. |

Seeds 0 to 1,499, 291 of them with moves, pass. The stricter checks found no bug in the system. Seeds with a move and stalled writes now take another course.

A first version also required W copies at the destination from `READABLE` on, and failed 19 of those seeds, each on a purge bound. The simulation learns of a phase when one voter knows it,
which is before the control row that carries the inherited bound is on W disks. The source still has the bound then. So until `RELEASED`, the source's disks supply the bound, and the destination's the rows.

A model tester then found that a purge bound, inherited or not, stood for any missing row below it. It now does so only if it covers a committed delete of that key from the exposed version on (`CommittedDeletes`).
