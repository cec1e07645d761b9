# A peer that wakes from a freeze

## Problem

On separate machines, a voter woke from a freeze of 8 s under 15,000 writes/s. The other two voters' gaps rose to 750 ms, and reads failed in all regions for 3 s.

Both peers sent their buffered streams as fast as their pacers allowed. The waking voter voted for each entry that its coordinator had sent as pending, and relayed it with its value to every member.
Those had forgotten the entries after one second, and so logged and installed them again.

## Options

| Option | Verdict |
| --- | --- |
| Pace the backlog | The same work over a longer time, for which the voter stays degraded. |
| No vote for an old entry | Its record says that it is pending, and it may need that vote. |
| Close the stream | Chosen. The catch-up that follows an overflow takes TCP, and causes no vote or relay. |

A stream is closed when its receiver has been silent for 500 ms, and 512 KiB wait unsent. A smaller backlog is sent as before, which needs no fetch. A slow peer that answers still has all of `stream_buffer_mb`.

## Result

Three voters and the load generator on six vCPUs of a busy machine: 12,000 writes/s of JSON, 20,000 reads/s, 0.1% loss, `c0` frozen for 8 s. One run each.

| | Before | After |
| --- | --- | --- |
| Read p99 in `a` and `b`, in the half second of the waking, ms | 30, 46 | 14, 12 |
| Their write p99 during the fault, ms | 136, 146 | 85, 87 |
| Datagrams beyond the usual rate after the waking, including the link emulator's | 62,000 | 14,000 |
| `recovery_s` | 1.85 | 0.87 |

The rest is the first 500 ms of the freeze, which are in the voter's socket.
