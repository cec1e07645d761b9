# Faults of the host

The simulation replaces threads, sockets and files, and the promise check kills and pauses whole processes. Neither lets one system call of a living
process fail. `HostFaultEndToEndTest` now does, with a preloaded library. All six of its cases failed before these changes.

| fault | was | now | rejected |
| --- | --- | --- | --- |
| An I/O thread or the supervisor dies | Netty logs it, and the process lives on | An uncaught error halts the process with code 1 | A drain waits for the dead thread. Netty's termination listeners need a new thread, which a thread limit denies. |
| `listen_host` does not resolve | Exit 2, which systemd does not restart | A warning and a new lookup every 2 s | Exit 1 alone helps only under a supervisor. |
| `EIO` in a table block | Reopened forever | Damage: the files are moved aside | Matching the text of `strerror`, which depends on the locale. RocksDB's own "While pread" does not. |
| `EIO` in a log block, found by looking for the same kind | Never recovered | The block reads as zeros, the log is damaged, and all readable records are kept | Ending the segment there loses the records behind it. |
| 1,100 connections at `ulimit -n 1024` | No connection is refused | `max_connections` is reduced, and the accepting thread refuses the excess | Bounding RocksDB's open files does not stop connections from taking the rest. |

A transient `EIO` now costs a full catch-up, as a transient checksum failure already did. The files are kept.
