/**
 * Node replacement: how a running node learns, stores and spreads a new topology.
 *
 * <h2>Who learns of a replacement</h2>
 *
 * <ul>
 *   <li>A running node: From the command. When: At once.
 *   <li>A node that missed it: From other nodes. When: Within about 10 s if it is in that shard,
 *       else a few minutes; it forwards to another region meanwhile.
 *   <li>The Java client: It fetches the topology while a node is unreachable. When: Within a few
 *       seconds.
 *   <li>Redis Cluster clients: {@code CLUSTER SLOTS} and {@code CLUSTER NODES} list the new node.
 *       When: At their next refresh.
 * </ul>
 *
 * <p>Each node records replacements in {@code members.json} in its data directory before it acts on
 * them, so an outdated {@code topology.json} on its host does no harm. {@code INFO} shows {@code
 * topology_version}. Concurrent replacements merge, and none is ever undone.
 *
 * <h2>The old node</h2>
 *
 * <p>A shard's replication keys depend on its members. The old node's packets therefore fail
 * authentication, and so do those of a peer that starts without knowing of the replacement, until
 * it has learned of it. The new node votes only after catching up from N-W+1 peers, which leaves
 * the old one too few for a write or a current read. It also fails the reads of any session that
 * has used the new node, at any confidence. Meanwhile the peers log failed authentications and
 * count them in {@code peer_datagrams_unauthentic}.
 *
 * <p>If the old node comes back and reaches any node, it exits with {@code node west-0 was replaced
 * by west-0.v2}, and it refuses every later start. It still has the cluster's secrets and a copy of
 * the data, so erase its disk once the new node serves.
 */
package dev.currant.server.membership;
