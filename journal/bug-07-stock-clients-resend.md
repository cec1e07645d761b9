# Bug 7: stock clients resent writes under the documented settings

Found by the model tester for RESP and stock clients.

## Symptom

A node hung after it had replicated `SET stock 5`. Another client read 5 and wrote 0. The node was killed, and ioredis Cluster sent its write again, which replaced the 0.

## Cause

The documented settings had been tried only with standalone clients. Each cluster client has a retry loop of its own.
A proxy that disconnects at every copy of one write counted these copies:

| Client | Default | As documented before | Now |
| --- | --- | --- | --- |
| redis-py 4.3, also in a pipeline | 1 | 1 | 1 |
| redis-py 4.3 cluster; its pipeline | 5; 6 | **5; 6** | 1; 1 |
| redis-py 7.4, also in a pipeline | 4 | 1 | 1 |
| redis-py 7.4 cluster; its pipeline | 4; 20 | 1; **2** | 1; 1 |
| ioredis 6.2, also in a pipeline | over 20 | 1 | 1 |
| ioredis 6.2 cluster; its pipeline | 17; 1 | **17**; 1 | 1; 1 |
| Jedis 8.0 | 1 | 1 | 1 |
| Jedis 8.0 cluster | 5 | 1 | 1 |
| Lettuce 7.7, standalone and cluster | over 20 | 1 | 1 |

## Fix

[The settings](../docs/stock-clients.md#settings-to-check) now name each client and mode, and two examples apply them. redis-py's cluster pipeline has no option for it, so a class attribute must be set.
Lettuce's `autoReconnect(false)` was correct, but the client never worked again after one disconnection. `REJECT_COMMANDS` also sent one copy, and then reconnected.
With either, Lettuce Cluster rejects its first command to a node without sending it. `replayFilter` is no alternative: by its source, it does not apply to commands that were already sent.

## What has no fix

With default settings the clients still resend. A second `SET stock 5` on a new connection is, byte for byte, what an application sends that wants 5 again.
It has no request id, and may reach a node that never saw the first. A node that refused or ignored it would do the same to that application.

## Test

`StockClientsEndToEndTest.documentedSettingsNeverResendAWrite`.

## Cost

None in the nodes. By its source, Jedis Cluster with one attempt reports a `MOVED` as an error, and so does redis-py 4.3.

## Script

`reproductions/ioredis_cluster_resends_write.py` is the tester's script with the settings that are now documented.
