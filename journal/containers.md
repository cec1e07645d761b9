# Containers

## Variables

Settings use the prefix `CURRANT_SET_`. With `CURRANT_` alone, a misspelled name could not be refused, since `CURRANT_PASSWORD` and others exist. Kubernetes would also
supply `CURRANT_METRICS_PORT=tcp://...` for a Service named `currant-metrics`. Only `currant server` reads them; a local cluster's nodes would all inherit one `node_id`.

## The chart reads the topology

| Option | Verdict |
| --- | --- |
| The chart generates the topology from `shards` and `regions` | A second implementation, which a reshard or an added read replica would make wrong. |
| **The chart derives its StatefulSets from topology.json** | Every existing command works, followed by `helm upgrade`. |

- `RollingUpdate` starts each StatefulSet at its last pod, so all voters of the last shard would stop together. The chart uses `OnDelete`.
- A budget selects a shard by the label `pod-index`. It uses `minAvailable`, since `maxUnavailable` is subtracted from the replicas of all owning StatefulSets.
- Readiness uses `/ready`, not `/ping`. The Service publishes unready pods, so only the budgets use readiness, and an isolated voter must not count there.
- No hook runs `cluster init`. A reinstalled release on empty claims would silently become an empty cluster, without the file `cluster-created`.

## A marker on the host is not enough

The marker proves that a log which ends at its clock is complete. That assumes that the node has not run elsewhere since. With network volumes, this is an ordinary sequence:

1. The pod stops on host A at clock X, and its volume is snapshotted.
2. It runs on host B, and votes for more writes.
3. The volume is restored, and the pod lands on A, whose marker still says X.

The node would count its old disk as complete, and with one peer down could serve without acknowledged writes. This was found by reading, not by a run.
Nothing on the volume can tell, since the snapshot is exact. An age limit would be a guess. Linux numbers each attachment of a disk (`diskseq`, from 5.15), so the init
container keeps the marker only while that number is unchanged. Where there is none, it deletes the marker, which is the behavior after a reboot.

The same sequence is possible without Kubernetes if an operator moves a disk between hosts that keep running. Adding `diskseq` to the marker's own boot hash would cover that too, but would void every marker at the upgrade. [A second file](bug-1585-marker-damage-and-moved-disks.md) now holds it.
