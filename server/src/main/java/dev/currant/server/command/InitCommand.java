package dev.currant.server.command;

import dev.currant.core.api.Replica;
import dev.currant.core.api.ShardCreation;
import dev.currant.protocol.ErrorCode;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.io.PendingReply;
import dev.currant.server.io.ReplyQueue;
import dev.currant.server.membership.InitAction;
import dev.currant.server.membership.InitState;
import dev.currant.server.replica.ReplicaInstance;
import dev.currant.server.request.BlockingTasks;
import dev.currant.server.resp.Arguments;
import dev.currant.server.resp.CommandException;
import dev.currant.server.resp.NameTable;
import dev.currant.storage.InitMarker;
import dev.currant.storage.NodeStorage;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * {@code INITSHARD cluster_id node_id action}, which {@code cluster init} sends. It runs on a
 * worker thread.
 */
final class InitCommand {
  private static final NameTable<InitAction> ACTIONS = new NameTable<>(InitAction.values());

  private final NodeServices services;
  private final InitAction action;
  private final InitMarker marker;

  private InitCommand(NodeServices services, InitAction action) {
    this.services = services;
    this.action = action;
    this.marker = new InitMarker(services.config().getStorageOptions().dataDirectory());
  }

  /** Checks the cluster id and the node id with which the arguments start. */
  static void requireOwnIds(Arguments arguments, NodeConfig config) {
    String clusterId = config.getTopology().clusterId();
    if (!arguments.getText(1).equals(clusterId)
        || !arguments.getText(2).equals(config.getNode().id())) {
      throw new CommandException(
          "this is node '%s' of cluster '%s'".formatted(config.getNode().id(), clusterId));
    }
  }

  static PendingReply createRequest(
      Arguments arguments, NodeServices services, ReplyQueue replies, BlockingTasks tasks) {
    requireOwnIds(arguments, services.config());
    InitAction action = ACTIONS.findConstant(arguments, 3);
    if (action == null) {
      throw new CommandException(
          "the action is %s; it must be STATUS, PREPARE, CREATE or FORCE"
              .formatted(arguments.quoteText(3)));
    }
    return new TaskReply<>(
        replies,
        tasks,
        new InitCommand(services, action)::executeAction,
        (writer, state) -> writer.writeStatus(state.name()));
  }

  private InitState executeAction() throws IOException {
    InitState state = readState();
    if (action == InitAction.STATUS || state == InitState.HAS_DATA) {
      return state;
    }
    if (action == InitAction.PREPARE) {
      marker.writeMarker();
      return InitState.PREPARED;
    }
    if (services.config().getReplicaConfig().replicaIndex() != 0) {
      throw new CommandException(action + " applies only to the voter of the first region");
    }
    if (action == InitAction.CREATE && state != InitState.PREPARED) {
      throw new CommandException("CREATE needs the state PREPARED, but this node has " + state);
    }
    Replica replica = requireInstance().replica();
    ShardCreation result = callReplica(() -> replica.createShard(action == InitAction.FORCE));
    return switch (result) {
      case CREATED -> InitState.HAS_DATA;
      case HAS_DATA -> throw createRefusal("another voter has the shard's data");
      case VOTER_MISSING -> throw createRefusal("this node does not hear every voter's peer port");
      case RESTARTING -> throw createRefusal("this node is setting a partial copy aside");
    };
  }

  private InitState readState() {
    boolean isPrepared = marker.isPresent();
    boolean hasIdentity = false;
    if (!NodeStorage.isNewDirectory(marker.dataDirectory())) {
      Replica replica = requireInstance().replica();
      if (callReplica(replica::hasShardData)) {
        return InitState.HAS_DATA;
      }
      hasIdentity = replica.getGeneration().hasIdentity();
    }
    if (isPrepared) {
      return InitState.PREPARED;
    }
    return hasIdentity ? InitState.PARTIAL : InitState.EMPTY;
  }

  private ReplicaInstance requireInstance() {
    ReplicaInstance instance = services.supervisor().getInstance();
    if (instance == null) {
      throw createRefusal(services.supervisor().describeOutage());
    }
    return instance;
  }

  private <T> T callReplica(Supplier<T> call) {
    return CompletableFuture.supplyAsync(call, services.supervisor().getReplicaThread()).join();
  }

  private static CommandException createRefusal(String reason) {
    return new CommandException(ErrorCode.UNAVAILABLE, reason);
  }
}
