/**
 * Client sockets: I/O threads, reply order, flow control and memory bounds.
 *
 * <h2>Limits</h2>
 *
 * <ul>
 *   <li>key: 1024 bytes. Past it: {@code ERR}.
 *   <li>value: 1 MiB. Past it: {@code ERR}.
 *   <li>keys in a command: 10,000. Past it: {@code ERR}.
 *   <li>command: 16 MiB; 64 KiB inline. Past it: {@code ERR}.
 *   <li>reply: 32 MiB. Past it: {@code ERR}.
 *   <li>before {@code AUTH}: 32 commands, 4 KiB of an incomplete command, 10 s. Past it: the
 *       connection is closed.
 *   <li>connections: {@code max_connections}. Past it: {@code BUSY}, then closed.
 *   <li>requests in progress, all connections: half of {@code client_memory_mb}. Past it: {@code
 *       BUSY}.
 *   <li>tagged requests in progress, one connection: a quarter of {@code client_memory_mb}. Past
 *       it: {@code BUSY}.
 *   <li>writes in progress, counting 1 KiB more for each: 64 MiB, and as much again for {@code
 *       BULK}. Past it: {@code BUSY}; from 32 MiB for the tagged writes of a connection with over
 *       64 KiB in progress.
 *   <li>those refusals, one I/O thread: 200,000 per second. Past it: the node reads their
 *       connections more slowly.
 *   <li>tagged reads that wait, one connection: 1 MiB, counting at most 64 KiB for each, once the
 *       oldest has waited for 100 ms; 16 MiB for up to 1 s after a pause. Past it: the node stops
 *       reading.
 *   <li>untagged requests in progress, one connection: 128 KiB to 8 MiB, adapted to latency; 32 KiB
 *       under memory pressure. Past it: the node stops reading.
 *   <li>unread replies, one connection: an eighth of {@code client_memory_mb}; none under memory
 *       pressure. Past it: the node stops executing, and buffers further input until memory is
 *       under pressure.
 *   <li>unread replies and incomplete commands, all connections: half of {@code client_memory_mb}.
 *       Past it: the connection that overflows is closed, or its command gets {@code BUSY}; from
 *       half of this limit, connections that hold memory and make no progress for 1 s are closed.
 *   <li>values that updates have returned and that are not yet encoded: 12 MiB for one connection,
 *       48 MiB for all. Past it: further such updates wait, and then get {@code BUSY}.
 *   <li>queueing time, with {@code CLOCK}: half the deadline, at least 250 ms. Past it: {@code
 *       BUSY}; past the deadline, {@code DEADLINE} or {@code UNAVAILABLE}.
 * </ul>
 *
 * <p>Writes that arrive faster than they are replicated wait in order, and get {@code BUSY} before
 * half of their deadline has passed. One slow peer limits a node to 3 MB/s of writes under 16 KiB
 * and 3 MB/s of larger ones; a dead one delays writes by about 100 ms, once. An {@code MSET} of
 * many large values can fail in part: send them one by one. In a {@code CMGET} whose reply passes
 * its limit, the {@code ERR} may replace single items instead of the reply.
 *
 * <h2>Pauses</h2>
 *
 * <p>After an I/O thread has not run for 300 ms, each of its connections has its writes refused
 * with {@code UNAVAILABLE} for at least 100 ms, until its socket has been emptied or a {@code
 * CLOCK} on it shows that a command waited in the pause for under 250 ms. While the replica applies
 * what it missed in a pause, for at most 2 s, the node forwards writes without {@code LOCAL} or
 * {@code BULK}.
 *
 * <p>For 5 s from a connection's first {@code CLOCK}, a write without {@code BEFORE} is also
 * charged its age by the node's wall clock, if that is under 20 minutes. That clock's lead over a
 * majority of the shard's voters is deducted.
 */
package dev.currant.server.io;
