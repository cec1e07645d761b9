package dev.currant.server.command;

import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.HealthReply;
import dev.currant.protocol.HealthState;
import dev.currant.server.config.Setting;
import dev.currant.server.config.TopologyFile;
import dev.currant.server.forward.NodeHealth;
import dev.currant.server.io.PendingReply;
import dev.currant.server.io.ReplyQueue;
import dev.currant.server.membership.TopologyExchange;
import dev.currant.server.replica.ReplicaInstance;
import dev.currant.server.request.BlockingTasks;
import dev.currant.server.resp.Arguments;
import dev.currant.server.resp.CommandException;
import dev.currant.server.resp.GlobPattern;
import dev.currant.server.resp.RespWriter;
import dev.currant.server.security.User;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;

/** The commands that inspect or operate this node. Owned by one I/O thread. */
final class NodeCommands {
  private static final int MAX_NAME_COUNT = 64;
  private static final int MAX_NAME_BYTES = 128;

  private final Arguments arguments;
  private final RespWriter writer;
  private final NodeServices services;
  private final BlockingTasks blockingTasks;

  NodeCommands(
      Arguments arguments, RespWriter writer, NodeServices services, BlockingTasks blockingTasks) {
    this.arguments = arguments;
    this.writer = writer;
    this.services = services;
    this.blockingTasks = blockingTasks;
  }

  void executePing() {
    if (arguments.getCount() > 2) {
      throw CommandType.PING.createArityError();
    }
    String loadingReason = services.findLoadingReason();
    if (loadingReason != null) {
      writer.writeError(ErrorCode.LOADING, loadingReason);
    } else if (arguments.getCount() == 2) {
      writer.writeBulk(arguments, 1);
    } else {
      writer.writeStatus("PONG");
    }
  }

  void executeHealth(ClientSession session, boolean tagged) {
    session.clockBaseline.recordProbe(services.clock().getMonotonicNanos());
    if (arguments.getCount() > 3) {
      throw CommandType.HEALTH.createArityError();
    }
    boolean namesCluster = arguments.getCount() >= 2;
    String clusterId = services.config().getTopology().clusterId();
    if (namesCluster && !arguments.getText(1).equals(clusterId)) {
      throw new CommandException(
          ErrorCode.UNAVAILABLE,
          "this node's cluster_id is '%s', not %s".formatted(clusterId, arguments.quoteText(1)));
    }
    OptionalLong topologyVersion = OptionalLong.empty();
    if (arguments.getCount() == 3) {
      session.activity.topologyVersion =
          arguments.parseInteger(2, "topology version", 0, Long.MAX_VALUE);
      topologyVersion = OptionalLong.of(services.getClientTopology().topologyVersion());
    }
    session.activity.hasFixedSlotMap = tagged && !namesCluster;
    ReplicaInstance instance = services.supervisor().getInstance();
    if (instance != null && instance.replica().answersBeforeServing()) {
      // It has no current shard clock, which the topology version would have to follow.
      writer.writeStatus(HealthState.DEGRADED.name());
      return;
    }
    if (instance == null || !instance.isServing()) {
      writer.writeError(ErrorCode.LOADING, services.supervisor().describeOutage());
      return;
    }
    OptionalLong shardClock =
        namesCluster ? OptionalLong.of(instance.replica().getShardClock()) : OptionalLong.empty();
    HealthState healthyState =
        instance.replica().hasSlowWrites() ? HealthState.SLOW_WRITES : HealthState.READY;
    NodeHealth health = services.reportHealth();
    writer.writeStatus(
        new HealthReply(
                health == NodeHealth.HEALTHY ? healthyState : HealthState.DEGRADED,
                shardClock,
                topologyVersion,
                topologyVersion.isPresent() && services.forwarder().getRouting().hasOwnMove(),
                health == NodeHealth.COLD_CACHE && tagged && arguments.getCount() == 2)
            .formatText());
  }

  void executeTime() {
    long wallMicros = services.clock().getWallNanos() / 1000;
    writer.writeArrayHeader(2);
    writer.writeBulk(Long.toString(wallMicros / 1_000_000));
    writer.writeBulk(Long.toString(wallMicros % 1_000_000));
  }

  /** Every node accepts writes, so each replies as a Redis master without replicas. */
  void executeRole() {
    writer.writeArrayHeader(3);
    writer.writeBulk("master");
    writer.writeInteger(0);
    writer.writeArrayHeader(0);
  }

  void executeConfig() {
    if (!arguments.getText(1).equalsIgnoreCase("GET") || arguments.getCount() < 3) {
      throw UnsupportedCommands.createSubcommandError(
          arguments, "only GET; settings change with the settings file and a restart");
    }
    Map<String, String> values = new LinkedHashMap<>();
    for (Setting setting : Setting.values()) {
      values.put(setting.getName(), services.config().getSettings().getText(setting));
    }
    // Redis tools ask for these three.
    values.putAll(Map.of("save", "", "appendonly", "yes", "databases", "1"));
    Set<String> patterns = parseNames(2);
    values.keySet().removeIf(name -> patterns.stream().noneMatch(glob -> matchesName(glob, name)));
    writer.writeMap(values);
  }

  /** Creates the request of {@code INFO} or of an operator command. */
  PendingReply createRequest(ClientSession session, CommandType type) {
    ReplyQueue replies = session.connection.getReplies();
    ScheduledExecutorService ioExecutor = blockingTasks.ioExecutor();
    if (type == CommandType.INFO) {
      Set<String> sections = parseNames(1);
      User user = session.getUser();
      return new TaskReply<>(
          replies,
          new BlockingTasks(services.supervisor().getReplicaThread(), ioExecutor),
          services.supervisor()::describeStatus,
          (output, status) ->
              output.writeVerbatim(
                  new InfoReport(services, status, user).formatSections(sections)));
    }
    if (type == CommandType.INITSHARD) {
      return InitCommand.createRequest(arguments, services, replies, blockingTasks);
    }
    if (type == CommandType.MERGETOPOLOGY) {
      String text = new String(arguments.copyBytes(1), StandardCharsets.UTF_8);
      if (text.equals(
          TopologyExchange.computeDigest(services.membership().getConfig().getTopology()))) {
        return new TaskReply<>(replies, blockingTasks, () -> "OK", RespWriter::writeStatus);
      }
      return new TaskReply<String>(
          replies,
          blockingTasks,
          () ->
              TopologyFile.formatTopology(
                  services
                      .membership()
                      .mergeTopology(TopologyFile.parseTopology(text, "the argument"))),
          RespWriter::writeBulk);
    }
    ReplicaInstance instance = services.supervisor().getInstance();
    if (instance == null) {
      throw new CommandException(ErrorCode.UNAVAILABLE, services.supervisor().describeOutage());
    }
    if (type == CommandType.DIGEST) {
      return new TaskReply<String>(
          replies, blockingTasks, instance.storage().digestTask(), RespWriter::writeBulk);
    }
    return new ForceRecoveryRequest(arguments, services, instance, replies, blockingTasks);
  }

  /** Returns the arguments from {@code firstIndex} on, in lower case. */
  private Set<String> parseNames(int firstIndex) {
    if (arguments.getCount() - firstIndex > MAX_NAME_COUNT) {
      throw new CommandException("too many arguments; the limit is " + MAX_NAME_COUNT);
    }
    Set<String> names = new HashSet<>();
    for (int index = firstIndex; index < arguments.getCount(); index++) {
      if (arguments.getLength(index) <= MAX_NAME_BYTES) {
        names.add(arguments.getText(index).toLowerCase(Locale.ROOT));
      }
    }
    return names;
  }

  private static boolean matchesName(String pattern, String name) {
    return GlobPattern.matchesPattern(
        pattern.getBytes(StandardCharsets.UTF_8), name.getBytes(StandardCharsets.UTF_8));
  }
}
