package dev.currant.client.internal.topology;

import dev.currant.client.CurrantException;
import dev.currant.client.internal.config.Login;
import dev.currant.client.internal.platform.Platform;
import dev.currant.client.internal.resp.ReplyElements;
import dev.currant.client.internal.transport.NodeChannel;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorReason;
import dev.currant.protocol.resp.ReplyBuffer;
import dev.currant.protocol.resp.RespEncoder;
import dev.currant.protocol.resp.RespReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One short connection that asks one node for the topology. Owned by the topology thread. */
final class TopologyExchange {
  /** What the exchange waits for. A step that the settings make unnecessary is skipped. */
  private enum Step {
    HANDSHAKE,
    AUTH_REPLY,
    REGION_REPLY,
    TOPOLOGY_REPLY
  }

  private final Platform platform;
  private final @Nullable Login login;
  private final @Nullable String region;
  private final NodeChannel channel;
  private final ReplyBuffer replies = new ReplyBuffer();
  private Step step = Step.HANDSHAKE;
  private ByteBuffer unsentCommand = ByteBuffer.allocate(0);

  /** Without a {@code region}, it asks for the addresses that the node's own region uses. */
  TopologyExchange(
      Platform platform, NodeChannel channel, @Nullable Login login, @Nullable String region) {
    this.platform = platform;
    this.channel = channel;
    this.login = login;
    this.region = region;
  }

  /**
   * Does what the socket allows, and returns the topology, or null if the socket must become ready
   * again.
   *
   * @throws CurrantException if the node replies with an error
   */
  @Nullable Topology advanceExchange() throws IOException {
    if (step == Step.HANDSHAKE) {
      if (!channel.finishHandshakes()) {
        return null;
      }
      if (login == null) {
        requestTopology(region);
      } else {
        queueCommand(
            Step.AUTH_REPLY, login.formatCommand(login.getPassword()).toArray(String[]::new));
      }
    } else {
      do {
        replies.readFrom(channel.stream::read);
      } while (channel.hasBufferedInput());
      RespReader reader = replies.pollReply();
      Topology topology = reader == null ? null : handleReply(reader);
      if (topology != null) {
        return topology;
      }
    }
    if (channel.flushOutput() && unsentCommand.hasRemaining()) {
      channel.stream.write(unsentCommand);
    }
    channel.updateInterest(unsentCommand.hasRemaining());
    return null;
  }

  void closeSocket() {
    channel.closeSocket();
  }

  private @Nullable Topology handleReply(RespReader reader) throws IOException {
    CurrantException error = ReplyElements.pollError(reader);
    // After a wrong password, TOPOLOGY fails with NOAUTH.
    if (error != null
        && (step != Step.AUTH_REPLY
            || error.getCode() == ErrorCode.BUSY
            || error.getReason() == ErrorReason.TLS_REQUIRED)) {
      throw error;
    }
    if (step == Step.TOPOLOGY_REPLY) {
      return new Topology(reader, platform);
    }
    requestTopology(step == Step.AUTH_REPLY ? region : new Topology(reader, platform).localRegion);
    return null;
  }

  private void requestTopology(@Nullable String localRegion) {
    if (localRegion == null) {
      queueCommand(Step.REGION_REPLY, "TOPOLOGY");
    } else {
      queueCommand(Step.TOPOLOGY_REPLY, "TOPOLOGY", localRegion, "READREPLICAS");
    }
  }

  private void queueCommand(Step nextStep, String... arguments) {
    step = nextStep;
    unsentCommand = ByteBuffer.wrap(RespEncoder.encodeCommand(arguments));
  }
}
