package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.SECOND;

import dev.currant.protocol.SessionToken;
import dev.currant.protocol.Slots;
import dev.currant.simulation.check.Violation;
import dev.currant.simulation.resp.KeyAccess.Outcome;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import dev.currant.simulation.server.FaultExposure;
import dev.currant.simulation.server.ServerCluster;
import dev.currant.simulation.server.ServerFaultInjector;
import dev.currant.simulation.server.ServerMachine;
import dev.currant.simulation.tcp.TcpHost;
import dev.currant.simulation.tcp.TcpSocket;
import dev.currant.storage.rows.RowCodec;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** All commands of a run. It checks each reply as it arrives, and the order of all at the end. */
public final class History {
  final ServerCluster cluster;
  final SimulationContext context;
  final CommitLog commits;

  /** By key index, with one character per byte. */
  final List<String> keys = new ArrayList<>();

  /** By key index, the position that a scan's cursor is compared with. */
  final List<Long> keyPositions = new ArrayList<>();

  final ReplyCheck replyCheck;
  final FaultExposure faultExposure;
  private final Map<Integer, TcpHost> hostsByRegion = new HashMap<>();
  private final Map<Integer, List<KeyAccess>> accessesByKey = new TreeMap<>();
  private final long[] acknowledgedVersions;
  private final long[] lastWriteNanos;
  private final Map<ServerMachine, Long> deliveredCountsByNode = new HashMap<>();
  private long commandCount;
  private long answeredCount;

  private int connectionCount;
  private int valueCount;

  public History(ServerCluster cluster, ServerFaultInjector faults, CommitLog commits) {
    this.cluster = cluster;
    this.context = cluster.getContext();
    this.commits = commits;
    this.faultExposure = new FaultExposure(cluster);
    this.replyCheck = new ReplyCheck(cluster.getScenario(), faults);
    Scenario scenario = cluster.getScenario().replicas;
    this.acknowledgedVersions = new long[scenario.keyCount];
    this.lastWriteNanos = context.random().longs(scenario.keyCount, SECOND, 4 * SECOND).toArray();
    for (int keyIndex = 0; keyIndex < scenario.keyCount; keyIndex++) {
      byte[] key = cluster.getReplicas().getShard(0).getKeySpace().getKey(keyIndex);
      keys.add(new String(key, StandardCharsets.ISO_8859_1));
      keyPositions.add(RowCodec.computePosition(Slots.computeSlot(key), key, 0, key.length));
    }
    scenario
        .streamRegions()
        .forEach(region -> hostsByRegion.put(region, cluster.getTcpNetwork().addHost(region)));
  }

  /** Connects from the region of {@code node}. */
  RecordedConnection openConnection(ServerMachine node) {
    TcpSocket socket =
        Objects.requireNonNull(hostsByRegion.get(node.getRegionIndex())).connect(node.getAddress());
    return new RecordedConnection(this, node, new RespConnection(socket), ++connectionCount);
  }

  /**
   * Takeovers concern the two copies of shard 0 in the first region, which then get most commands.
   */
  ServerMachine drawNode() {
    ServerScenario scenario = cluster.getScenario();
    return scenario.focus == ServerScenario.Focus.TAKEOVERS && context.drawBoolean(0.7)
        ? cluster.getMachine(0, context.drawBoolean(0.5) ? 0 : scenario.replicas.replicaCount)
        : cluster.drawMachine();
  }

  SessionToken createSession() {
    return new SessionToken(ServerCluster.CLUSTER_ID, cluster.getScenario().replicas.replicaCount);
  }

  /** Returns a value that no other write has. One in five is padded. */
  String createValue() {
    int paddingBytes =
        context.drawBoolean(0.2)
            ? (int) context.drawUpTo(cluster.getScenario().replicas.maxValueBytes)
            : 0;
    return "v" + ++valueCount + " ".repeat(paddingBytes);
  }

  /** Each odd key is written only until some time, so that no later write hides a missed one. */
  int selectWritableKey(int keyIndex) {
    return context.getNowNanos() > lastWriteNanos[keyIndex] ? keyIndex & ~1 : keyIndex;
  }

  int getSlot(int keyIndex) {
    return RowCodec.getSlot(keyPositions.get(keyIndex));
  }

  void recordSend(Command command) {
    command.sequence = ++commandCount;
    command.sentNanos = context.getNowNanos();
  }

  void recordReply(Command command, RespValue reply) {
    answeredCount++;
    command.reply = reply;
    command.receivedNanos = context.getNowNanos();
    command.precedesStopDetection =
        faultExposure.precedesStopDetection(
            command.getConnection().node.getRegionIndex(), command.sentNanos);
    command.disturbed = replyCheck.isDisturbedSince(command.sentNanos);
    if (context.trace().isLogging()) {
      context.trace().logLine(command.toString());
    }
    replyCheck.checkReply(command);
  }

  void addAccess(KeyAccess access) {
    accessesByKey.computeIfAbsent(access.keyIndex, _ -> new ArrayList<>()).add(access);
    if (access.outcome == Outcome.ACKNOWLEDGED) {

      long version =
          access.value == null
              ? access.reportedVersion
              : commits.findVersion(access.keyIndex, access.value);
      acknowledgedVersions[access.keyIndex] =
          Math.max(acknowledgedVersions[access.keyIndex], version);
    }
  }

  /** Returns, by key index, the highest version that is known to be acknowledged, or 0. */
  long[] copyAcknowledgedVersions() {
    return acknowledgedVersions.clone();
  }

  /** Returns the keys that have had a value ever since {@code versions} were acknowledged. */
  BitSet findKeysPresentSince(long[] versions) {
    BitSet presentKeys = new BitSet();

    for (int keyIndex = 0; keyIndex < versions.length; keyIndex++) {
      presentKeys.set(
          keyIndex,
          versions[keyIndex]
              > commits.findHighestVersion(keyIndex, commit -> commit.value() == null));
    }
    return presentKeys;
  }

  public long getCommandCount() {
    return commandCount;
  }

  public long getUnansweredCount() {
    return commandCount - answeredCount;
  }

  /** Throws a {@link Violation} for the first broken promise. Call it after the run. */
  public void checkHistory() {
    checkCountedAnswers();
    List<OrderRule> rules = OrderPromises.listRules(cluster);
    accessesByKey.forEach(
        (keyIndex, accesses) -> {
          accesses.sort(Comparator.comparingLong(access -> access.command.sequence));
          // The higher indexes stand for the key counts of the shards.
          if (keyIndex < keys.size()) {
            Set<KeyAccess> replaced = ReplacedAccesses.findAccesses(commits, accesses);
            accesses.removeAll(replaced);
            new VersionResolver(commits, replaced).resolveVersions(accesses);
          }
          accesses.removeIf(access -> access.minVersion == KeyAccess.NO_VERSION);
          accesses.forEach(History::checkUnreadWrite);
          rules.forEach(rule -> rule.checkOrder(accesses));
        });
  }

  /** Only an answer that a client may have received can renew the error budget. */
  private void checkCountedAnswers() {
    for (ServerMachine node : cluster.listMachines()) {
      long deliveredCount = deliveredCountsByNode.getOrDefault(node, 0L);
      if (node.getCountedAnswerCount() > deliveredCount) {
        throw new Violation(
            "ERROR_BUDGET",
            "%s counted %d answers, and its clients got at most %d"
                .formatted(node, node.getCountedAnswerCount(), deliveredCount));
      }
    }
  }

  /** Counts an answer that {@code node} may have given from its own copy alone. */
  void countDelivery(ServerMachine node, int keyIndex) {
    if (!cluster.getScenario().replicas.moves.isEmpty()
        || cluster.getReplicas().getOwner(keyIndex).getIndex() == node.getShardIndex()) {
      deliveredCountsByNode.merge(node, 1L, Long::sum);
    }
  }

  private static void checkUnreadWrite(KeyAccess access) {
    if (access.outcome == Outcome.UNANSWERED
        && access.command.getConnection().timedOutBeforeRead(access.command)) {
      throw new Violation(
          "ABANDONED_WRITE", "the node read it after the close, and committed the " + access);
    }
  }
}
