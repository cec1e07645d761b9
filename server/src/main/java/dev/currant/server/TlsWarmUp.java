package dev.currant.server;

import dev.currant.server.security.Credentials;
import dev.currant.server.security.PeerTls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.Objects;

/**
 * Runs one forwarding connection in memory, before the node listens. A recovering node forwards
 * every request, and TLS that is neither loaded nor compiled stalls its I/O thread. The JDK uses
 * the CPU's AES instructions only in fully compiled code. See journal/promise-check.md.
 */
final class TlsWarmUp {
  private static final String NODE_ID = "warm-up";

  /** Each passes two records, which takes the cipher past the optimizing compiler's threshold. */
  private static final int ROUND_TRIP_COUNT = 4_000;

  private static final int MESSAGE_BYTES = 100;

  private TlsWarmUp() {}

  /** Returns the number of bytes that came back to the client. */
  static long runWarmUp() {
    PeerTls tls =
        new PeerTls(
            Objects.requireNonNull(Credentials.createRandomCredentials().clusterSecret()),
            NODE_ID,
            Runnable::run);
    EmbeddedChannel client = new EmbeddedChannel(tls.createForwardingClient(NODE_ID));
    EmbeddedChannel server = new EmbeddedChannel(tls.createForwardingServer());
    long receivedBytes = 0;
    for (int round = 0; round < ROUND_TRIP_COUNT; round++) {
      var _ = client.writeAndFlush(client.alloc().directBuffer().writeZero(MESSAGE_BYTES));
      transferRecords(client, server);
      while (server.readInbound() instanceof ByteBuf request) {
        var _ = server.writeAndFlush(request);
      }
      transferRecords(server, client);
      while (client.readInbound() instanceof ByteBuf reply) {
        receivedBytes += reply.readableBytes();
        reply.release();
      }
    }
    client.finishAndReleaseAll();
    server.finishAndReleaseAll();
    return receivedBytes;
  }

  private static void transferRecords(EmbeddedChannel source, EmbeddedChannel destination) {
    while (source.readOutbound() instanceof ByteBuf records) {
      destination.writeInbound(records);
    }
  }
}
