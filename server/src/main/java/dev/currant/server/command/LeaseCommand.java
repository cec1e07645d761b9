package dev.currant.server.command;

import dev.currant.core.api.RequestOptions;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.LeaseGrant;
import dev.currant.server.request.LocalReplicaView;
import dev.currant.server.resp.CommandException;
import dev.currant.server.resp.RespWriter;
import org.jspecify.annotations.Nullable;

/** Answers {@code LEASE}, which never waits and is never forwarded. */
final class LeaseCommand {
  private LeaseCommand() {}

  static void executeLease(
      ClientSession session,
      @Nullable LocalReplicaView replica,
      RequestOptions options,
      RespWriter writer) {
    if (replica == null) {
      throw new CommandException(ErrorCode.UNAVAILABLE, "the replica is not serving");
    }
    LeaseGrant grant = replica.reader().grantLease(session.leaseCursor, options);
    writer.writeArrayHeader(6);
    writer.writeInteger(grant.continuous() ? 1 : 0);
    writer.writeInteger(grant.durationNanos());
    writer.writeVersion(grant.coveredClock());
    writer.writeBulk(LeaseGrant.encodeHashes(grant.changedHashes()));
    writer.writeBulk(LeaseGrant.encodeHashes(grant.excludedHashes()));
    writer.writeVersion(grant.purgeBound());
  }
}
