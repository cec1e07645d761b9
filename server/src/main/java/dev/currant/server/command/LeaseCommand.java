package dev.currant.server.command;

import dev.currant.core.api.RequestOptions;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.LeaseGrant;
import dev.currant.server.request.LocalReplicaView;
import dev.currant.server.request.LocalShard;
import dev.currant.server.resp.CommandException;
import dev.currant.server.resp.RespWriter;

/** Answers {@code LEASE}, which never waits and is never forwarded. */
final class LeaseCommand {
  private LeaseCommand() {}

  static void executeLease(
      ClientSession session, LocalShard shard, RequestOptions options, RespWriter writer) {
    LocalReplicaView replica = shard.getServingView();
    if (replica == null) {
      throw new CommandException(ErrorCode.UNAVAILABLE, "the replica is not serving");
    }
    LeaseGrant grant = replica.reader().grantLease(session.leaseCursor, options);
    // A cache that is told no deadlines would return a row after its expiry, which is no change.
    // That holds at level 1 too, since the level can rise during the lease.
    writer.writeArrayHeader(6);
    writer.writeInteger(grant.continuous() ? 1 : 0);
    writer.writeInteger(session.cachesAttributes ? grant.durationNanos() : 0);
    writer.writeVersion(grant.coveredClock());
    writer.writeBulk(LeaseGrant.encodeHashes(grant.changedHashes()));
    writer.writeBulk(LeaseGrant.encodeHashes(grant.excludedHashes()));
    writer.writeVersion(grant.purgeBound());
  }
}
