/**
 * Authentication and encryption among nodes, and the client password. See docs/security.md.
 *
 * <ul>
 *   <li>Replication, watermarks, quorum reads: Peer, UDP. Protection: AES-256-GCM, 58 bytes per
 *       datagram. Added round trips: One when either node starts.
 *   <li>Catch-up, repair, rows of bulk batches: Peer, TCP. Protection: TLS 1.3, both sides
 *       authenticated. Added round trips: One per connection.
 *   <li>Forwarded requests: Client, TCP. Protection: TLS 1.3, both sides authenticated. Added round
 *       trips: One per connection, which stays open.
 * </ul>
 *
 * <p>A datagram is valid only for its cluster id, shard, sender and receiver, and is accepted at
 * most once, also across restarts. It may arrive up to 16,319 datagrams late. Keys are new at each
 * start and every 2^23 datagrams. A TLS connection is valid only for the node and the service that
 * it was opened to. Nothing depends on clocks or on the data directory, and there are no
 * certificates to manage.
 *
 * <p>The {@code INFO} fields:
 *
 * <ul>
 *   <li>{@code peer_encryption}: {@code on} or {@code off}.
 *   <li>{@code peer_datagrams_unauthentic}: Junk, altered datagrams, or a peer with another secret
 *       or cluster id. The log names a source every 10 s.
 *   <li>{@code peer_datagrams_stale}: Duplicates, replays, and one round trip of datagrams after
 *       each start.
 * </ul>
 */
package dev.currant.server.security;
