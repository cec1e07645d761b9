package dev.currant.cluster.reshard;

import dev.currant.cluster.init.InitClient;
import dev.currant.cluster.process.Polling;
import dev.currant.cluster.status.ClientCredentials;
import dev.currant.cluster.status.NodeProbe;
import dev.currant.cluster.status.NodeState;
import dev.currant.cluster.status.NodeStatus;
import dev.currant.cluster.status.TopologyPublisher;
import dev.currant.core.move.SlotMove;
import dev.currant.server.config.ReshardStep;
import dev.currant.server.config.Topology;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of {@code cluster reshard}. The nodes hold all state and carry out the moves, so a run
 * continues wherever an earlier one ended. Used by one thread.
 */
public final class Resharder {
  private static final Duration NO_TIMEOUT = Duration.ofDays(36_500);
  private static final Duration RESTART_TIMEOUT = Duration.ofMinutes(2);
  private static final long POLL_INTERVAL_MILLIS = 500;
  private static final long REPORT_INTERVAL_NANOS = 2_000_000_000L;

  /** Exceeds the Java client's longest probe interval. */
  private static final Duration CLIENT_UPDATE_TIMEOUT = Duration.ofSeconds(25);

  private static final String FIXED_VERSION = "fixed";
  private static final Pattern CLIENT_VERSION = Pattern.compile(" topology=(fixed|\\d{1,18}) ");

  private final ShardHosts hosts;
  private final TopologyPublisher publisher;
  private final StepConsensus consensus;
  private final Consumer<String> reporter;
  private final MoveProgress progress = new MoveProgress();
  private Topology topology;
  private String lastReport = "";
  private long lastReportNanos = System.nanoTime();
  private long lastCheckNanos = lastReportNanos;
  private long stepStartNanos = lastReportNanos;

  /** {@code reporter} gets lines of progress for the user. */
  public Resharder(
      Topology topology,
      ShardHosts hosts,
      ClientCredentials credentials,
      Consumer<String> reporter) {
    this.topology = topology;
    this.hosts = hosts;
    this.publisher = new TopologyPublisher(credentials);
    this.consensus =
        new StepConsensus(
            sent -> publisher.exchangeWithMajority(sent, RESTART_TIMEOUT),
            new SecureRandom().nextInt());
    this.reporter = reporter;
  }

  /**
   * Returns the final topology once the slots have moved.
   *
   * @param force whether to remove shards that clients with an outdated slot map still use
   */
  public Topology reshardCluster(ReshardTarget target, boolean force) throws IOException {
    topology = publisher.exchangeWithMajority(topology, Duration.ZERO);
    // Wrong options must not shut out a running command.
    var _ = hosts.planNodes(topology, createPlan(target).getShardCount());
    topology = consensus.announceBallot(topology);
    List<Topology.Node> formerNodes = List.of();
    while (true) {
      hosts.applyTopology(topology);
      exchangeTopology(
          Stream.concat(formerNodes.stream(), topology.listAllNodes().stream())
              .distinct()
              .toList());
      formerNodes = topology.listAllNodes();
      if (!topology.listActiveMoves().isEmpty()) {
        Polling.waitUntil(() -> pollMoves(target), NO_TIMEOUT, POLL_INTERVAL_MILLIS);
        continue;
      }
      // The exchange may have reported a handoff.
      hosts.applyTopology(topology);
      ReshardStep proposal = topology.resharding().proposal();
      ReshardStep step = proposal != null ? proposal : prepareStep(createPlan(target), force);
      if (step == null) {
        return topology;
      }
      reporter.accept(describeStep(step));
      stepStartNanos = System.nanoTime();
      topology = consensus.chooseStep(topology, step);
    }
  }

  /** Plans from the slot map that the active moves lead to. */
  private ReshardPlan createPlan(ReshardTarget target) {
    Topology settled = topology;
    for (SlotMove move : topology.listActiveMoves()) {
      settled = settled.completeMove(move);
    }
    return new ReshardPlan(settled, target);
  }

  /** Returns the next step once it can start, or null if there is none. */
  private @Nullable ReshardStep prepareStep(ReshardPlan plan, boolean force) throws IOException {
    int number = topology.resharding().appliedStep() + 1;
    int currentCount = topology.shards().size();
    int plannedCount = plan.getShardCount();
    if (plannedCount > currentCount) {
      return new ReshardStep(
          number, 0, plannedCount, hosts.planNodes(topology, plannedCount), List.of());
    }
    List<SlotMove> moves = plan.listNextMoves(number);
    if (!moves.isEmpty()) {
      Polling.waitUntil(() -> areNewShardsServing(moves), NO_TIMEOUT, POLL_INTERVAL_MILLIS);
      return new ReshardStep(number, 0, currentCount, List.of(), moves);
    }
    return plannedCount < currentCount && (force || waitForClients(plannedCount))
        ? new ReshardStep(number, 0, plannedCount, List.of(), List.of())
        : null;
  }

  /** A chosen move cannot be withdrawn, so a wrong address must show before it. */
  private boolean areNewShardsServing(List<SlotMove> moves) throws IOException {
    checkCluster();
    List<Integer> newShards =
        moves.stream()
            .map(SlotMove::destinationShard)
            .filter(shard -> !topology.hasSlots(shard))
            .toList();
    InitClient initClient = new InitClient(topology.clusterId(), publisher.credentials());
    for (int shard : newShards) {
      initClient.tryCreateUnusedShard(topology, shard);
    }
    List<NodeStatus> statuses =
        probeNodes(
            newShards.stream().flatMap(shard -> topology.listMembers(shard).stream()).toList());
    if (statuses.stream().allMatch(status -> status.state() == NodeState.SERVING)) {
      return true;
    }
    reportIfDue("waiting for the new nodes to serve" + describeAbsentNodes(statuses));
    return false;
  }

  /** Reports progress, and returns whether a move has finished. */
  private boolean pollMoves(ReshardTarget target) throws IOException {
    List<SlotMove> moves = topology.listActiveMoves();
    List<Topology.Node> voters =
        moves.stream()
            .flatMap(move -> Stream.of(move.destinationShard(), move.sourceShard()))
            .flatMap(shard -> topology.getReplicas(shard).stream())
            .toList();
    List<NodeStatus> statuses = probeNodes(voters);
    int unmovedCount = createPlan(target).countMovingSlots();
    int copiedCount = 0;
    int voterCount = topology.regions().size();
    for (int index = 0; index < moves.size(); index++) {
      int start = 2 * index * voterCount;
      unmovedCount += moves.get(index).slots().cardinality();
      copiedCount +=
          MoveProgress.countCopiedSlots(
              moves.get(index), statuses.subList(start, start + voterCount));
    }
    reportIfDue(
        progress.formatProgress(unmovedCount, copiedCount, System.nanoTime())
            + describeAbsentNodes(statuses));
    String version = Long.toString(topology.topologyVersion());
    List<Topology.Node> differingNodes = new ArrayList<>();
    for (int index = 0; index < voters.size(); index++) {
      if (!statuses.get(index).info().getOrDefault("topology_version", version).equals(version)) {
        differingNodes.add(voters.get(index));
      }
    }
    exchangeTopology(differingNodes);
    checkCluster();
    for (SlotMove move : moves) {
      if (!topology.listActiveMoves().contains(move)) {
        reporter.accept(
            String.format(
                Locale.ROOT,
                "shard %d has the slots after %.1f s",
                move.destinationShard(),
                (System.nanoTime() - stepStartNanos) / 1e9));
      }
    }
    return !topology.listActiveMoves().equals(moves);
  }

  /** Returns whether no Java client depends on the shards from {@code firstShard} on. */
  private boolean waitForClients(int firstShard) throws IOException {
    List<Topology.Node> nodes =
        topology.listAllNodes().stream().filter(node -> node.shard() >= firstShard).toList();
    Polling.waitUntil(
        () ->
            listClientVersions(nodes).stream()
                .allMatch(
                    version ->
                        version.equals(FIXED_VERSION)
                            || Long.parseLong(version) >= topology.topologyVersion()),
        CLIENT_UPDATE_TIMEOUT);
    if (!listClientVersions(nodes).contains(FIXED_VERSION)) {
      return true;
    }
    reporter.accept(
        "the nodes %s have no slots now, but keep forwarding for Java clients of the first release, which never reload the slot map. Restart those clients and repeat this command, or add --force"
            .formatted(nodes.stream().map(Topology.Node::id).toList()));
    return false;
  }

  /** Returns the topology versions by which the Java clients of {@code nodes} route. */
  private Set<String> listClientVersions(List<Topology.Node> nodes) {
    Set<String> versions = new HashSet<>();
    for (Topology.Node node : nodes) {
      try {
        CLIENT_VERSION
            .matcher(
                NodeProbe.requestClientList(
                    node.getAddress(node.region()), publisher.credentials()))
            .results()
            .forEach(match -> versions.add(match.group(1)));
      } catch (IOException nodeIsAbsent) {
        // Every client also connects to the other voters of the shard.
      }
    }
    return versions;
  }

  /** Ends a wait, within a few seconds, if the cluster stops or another command takes over. */
  private void checkCluster() throws IOException {
    if (System.nanoTime() - lastCheckNanos >= REPORT_INTERVAL_NANOS) {
      topology =
          consensus.requireHighestBallot(publisher.exchangeWithMajority(topology, RESTART_TIMEOUT));
      lastCheckNanos = System.nanoTime();
    }
  }

  private void exchangeTopology(List<Topology.Node> nodes) {
    topology =
        consensus.requireHighestBallot(
            TopologyPublisher.mergeReplies(topology, publisher.exchangeWithNodes(nodes, topology)));
  }

  private List<NodeStatus> probeNodes(List<Topology.Node> nodes) {
    return NodeProbe.probeNodes(nodes, publisher.credentials());
  }

  private String describeAbsentNodes(List<NodeStatus> statuses) throws IOException {
    StringBuilder text = new StringBuilder();
    for (NodeStatus status : statuses) {
      if (status.state() == NodeState.DOWN) {
        hosts
            .describeStart(topology.getNode(status.nodeId()))
            .ifPresent(
                advice -> text.append("%n  %s is down; %s".formatted(status.nodeId(), advice)));
      } else if (status.state() == NodeState.UNRESPONSIVE) {
        String detail = status.detail().replaceAll("\\p{Cc}", "?");
        text.append("%n  %s does not answer: %s".formatted(status.nodeId(), detail));
      } else if (!status.info().getOrDefault("move_missing_disk_bytes", "0").equals("0")) {
        text.append("%n  %s has too little disk space for the rows".formatted(status.nodeId()));
      }
    }
    return text.toString();
  }

  private String describeStep(ReshardStep step) {
    if (!step.addedNodes().isEmpty()) {
      return "adding the nodes " + step.addedNodes().stream().map(Topology.Node::id).toList();
    }
    if (step.moves().isEmpty()) {
      return "removing the nodes "
          + topology.listAllNodes().stream()
              .filter(node -> node.shard() >= step.shardCount())
              .map(Topology.Node::id)
              .toList();
    }
    return String.join(
        System.lineSeparator(),
        step.moves().stream()
            .map(
                move ->
                    "moving %d slots from shard %d to shard %d"
                        .formatted(
                            move.slots().cardinality(),
                            move.sourceShard(),
                            move.destinationShard()))
            .toList());
  }

  private void reportIfDue(String text) {
    if (!text.equals(lastReport) && System.nanoTime() - lastReportNanos >= REPORT_INTERVAL_NANOS) {
      lastReport = text;
      lastReportNanos = System.nanoTime();
      reporter.accept(text);
    }
  }
}
