package dev.currant.cluster.upgrade;

import dev.currant.cluster.process.Polling;
import dev.currant.cluster.status.ClientCredentials;
import dev.currant.cluster.status.NodeProbe;
import dev.currant.cluster.status.TopologyPublisher;
import dev.currant.server.config.Topology;
import dev.currant.server.membership.LevelReport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Raises the feature level of all members, in three steps that may be interrupted and repeated.
 *
 * <ol>
 *   <li>Every member reports that it supports the level.
 *   <li>Every member stores it, after which the previous release refuses its data directory.
 *   <li>Every member uses it. After step 2, none has to drop a peer's packets while it waits for
 *       its disk.
 * </ol>
 */
public record UpgradeFinalizer(Topology topology, ClientCredentials credentials) {
  private static final int MAX_CONCURRENT_REQUESTS = 256;
  private static final int MAX_REPORTED_NODE_COUNT = 10;
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(10);
  private static final long POLL_INTERVAL_MILLIS = 50;
  private static final LevelReport NO_REPORT = new LevelReport(0, 0, 0);

  /** The lowest level that a member used before the command, and the level of all after it. */
  public record Result(int previousLevel, int level) {}

  private record Reply(Topology.Node node, LevelReport report, String failure) {}

  /** Returns a finalizer that also knows the members that {@code topology} lacks. */
  public UpgradeFinalizer refreshTopology() {
    Topology merged =
        TopologyPublisher.mergeReplies(
            topology, new TopologyPublisher(credentials).exchangeWithNodes(topology));
    return merged.equals(topology)
        ? this
        : new UpgradeFinalizer(merged, credentials).refreshTopology();
  }

  /** Raises the cluster to the level of its newest release, unless a member does not run that. */
  public Result finalizeUpgrade() throws IOException {
    List<Reply> replies = sendLevels(topology.listAllNodes(), 0, 0);
    int level = listLevels(replies, LevelReport::supportedLevel).reduce(1, Math::max);
    int previousLevel = listLevels(replies, LevelReport::currentLevel).min().orElseThrow();
    List<Reply> laggingReplies = selectBelow(replies, LevelReport::supportedLevel, level);
    if (!laggingReplies.isEmpty()) {
      throw createFailure(
          listLevels(replies, LevelReport::storedLevel).allMatch(stored -> stored < level)
              ? "nothing was changed, since every member must run the new release"
              : "other members have feature level %d, so start these with the same release, and repeat the command"
                  .formatted(level),
          laggingReplies);
    }
    raiseLevel(level);
    return new Result(previousLevel, level);
  }

  /**
   * Throws unless the cluster has reached {@code level}. One member that uses it proves that all
   * have stored it.
   *
   * @param feature the subject of the error message
   */
  public void requireLevel(int level, String feature) throws IOException {
    if (listLevels(sendLevels(topology.nodes(), 0, 0), LevelReport::currentLevel)
        .noneMatch(current -> current >= level)) {
      throw new IOException(
          "%s needs feature level %d, which no voter reports; upgrade every node, and run 'cluster finalize-upgrade'"
              .formatted(feature, level));
    }
  }

  /**
   * Raises a cluster without data to the highest level that all members support, and returns it.
   * Returns 0 if a member does not reply or store it.
   */
  public int raiseToCommonLevel() throws IOException {
    return raiseEmptyCluster(sendLevels(topology.listAllNodes(), 0, 0), Integer.MAX_VALUE);
  }

  /**
   * Raises a cluster whose voters were erased to {@code recordedLevel}, and at least to the level
   * of the previous release, so that no upgrade is finalized. Returns whether the members that
   * reply then use the level of the newest release among them.
   */
  public boolean restoreLevel(int recordedLevel) throws IOException {
    List<Reply> replies = sendLevels(topology.listAllNodes(), 0, 0);
    int newestLevel = listLevels(replies, LevelReport::supportedLevel).reduce(1, Math::max);
    int knownLevel =
        listLevels(replies, LevelReport::currentLevel).reduce(recordedLevel, Math::max);
    List<Reply> receivedReplies =
        replies.stream().filter(reply -> !reply.report.equals(NO_REPORT)).toList();
    // A silent member is known to support only the level that the cluster has reached.
    int maxLevel =
        receivedReplies.size() < replies.size()
            ? knownLevel
            : Math.max(knownLevel, newestLevel - 1);
    return raiseEmptyCluster(receivedReplies, maxLevel) == newestLevel;
  }

  private int raiseEmptyCluster(List<Reply> replies, int maxLevel) throws IOException {
    int level = listLevels(replies, LevelReport::supportedLevel).reduce(maxLevel, Math::min);
    List<Topology.Node> members = replies.stream().map(Reply::node).toList();
    return level > 0 && runStep(members, level, level, LevelReport::currentLevel).isEmpty()
        ? level
        : 0;
  }

  private void raiseLevel(int level) throws IOException {
    List<Reply> laggingReplies =
        runStep(topology.listAllNodes(), 0, level, LevelReport::storedLevel);
    if (laggingReplies.isEmpty()) {
      laggingReplies = runStep(topology.listAllNodes(), level, level, LevelReport::currentLevel);
    }
    if (!laggingReplies.isEmpty()) {
      throw createFailure(
          "the change to feature level %d has begun and cannot be undone; repeat the command once these members run the new release on a working disk"
              .formatted(level),
          laggingReplies);
    }
  }

  /**
   * Returns the last replies of the members whose {@code field} stays below {@code storedLevel}.
   */
  private List<Reply> runStep(
      List<Topology.Node> members,
      int currentLevel,
      int storedLevel,
      ToIntFunction<LevelReport> field)
      throws IOException {
    List<Reply> laggingReplies = new ArrayList<>();
    members.forEach(node -> laggingReplies.add(new Reply(node, NO_REPORT, "")));
    Polling.waitUntil(
        () -> {
          List<Topology.Node> nodes = laggingReplies.stream().map(Reply::node).toList();
          laggingReplies.clear();
          laggingReplies.addAll(
              selectBelow(sendLevels(nodes, currentLevel, storedLevel), field, storedLevel));
          return laggingReplies.isEmpty();
        },
        STEP_TIMEOUT,
        POLL_INTERVAL_MILLIS);
    return laggingReplies;
  }

  private List<Reply> sendLevels(List<Topology.Node> nodes, int currentLevel, int storedLevel) {
    return nodes.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_REQUESTS, node -> requestReply(node, currentLevel, storedLevel)))
        .toList();
  }

  private Reply requestReply(Topology.Node node, int currentLevel, int storedLevel) {
    try {
      String line =
          NodeProbe.requestLine(
              node.getAddress(node.region()),
              credentials,
              LevelReport.formatCommand(
                  topology.clusterId(), node.id(), currentLevel, storedLevel));
      return new Reply(node, LevelReport.parseReply(line), "");
    } catch (IOException exception) {
      return new Reply(node, NO_REPORT, String.valueOf(exception.getMessage()));
    }
  }

  private static IntStream listLevels(List<Reply> replies, ToIntFunction<LevelReport> field) {
    return replies.stream().map(Reply::report).mapToInt(field);
  }

  private static List<Reply> selectBelow(
      List<Reply> replies, ToIntFunction<LevelReport> field, int level) {
    return replies.stream().filter(reply -> field.applyAsInt(reply.report) < level).toList();
  }

  private static IOException createFailure(String summary, List<Reply> replies) {
    int omittedCount = replies.size() - MAX_REPORTED_NODE_COUNT;
    return new IOException(
        replies.stream()
            .limit(MAX_REPORTED_NODE_COUNT)
            .map(reply -> "%n  %s: %s".formatted(reply.node.id(), describeReply(reply)))
            .collect(
                Collectors.joining(
                    "",
                    summary + ":",
                    omittedCount > 0 ? "%n  and %d more".formatted(omittedCount) : "")));
  }

  private static String describeReply(Reply reply) {
    return reply.report.equals(NO_REPORT)
        ? reply.failure
        : "its release supports feature level %d, and it has stored level %d"
            .formatted(reply.report.supportedLevel(), reply.report.storedLevel());
  }
}
