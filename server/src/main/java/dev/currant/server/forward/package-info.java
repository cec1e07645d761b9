/**
 * Sends requests that this node cannot serve to a replica that can.
 *
 * <p>A node forwards a key that it does not store, or cannot serve now, to its region's replica, or
 * else to the nearest one that serves; one whose {@code HEALTH} is {@code DEGRADED} comes last. A
 * target is suspected after 5 ms plus 1.25 round trips of silence. The reads of a suspected or
 * degraded target go to the next replica as well. An unsent write waits 20 ms for a suspected voter
 * of its region. A sent one moves on only after an {@code UNAVAILABLE} reply. In a pipeline or a
 * page, a value over 4 KiB takes a second request, once the connection can send it. A slow reader
 * therefore slows only itself. A forwarded {@code EXISTS} or {@code DEL} has the default deadline
 * for each 31 keys.
 */
package dev.currant.server.forward;
