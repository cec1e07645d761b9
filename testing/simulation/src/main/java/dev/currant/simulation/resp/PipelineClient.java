package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;

import dev.currant.protocol.SessionToken;
import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.ServerScenario;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A client that sends random pipelines to one node, and moves on when its connection ends. Each
 * client uses only some of the commands and habits, so that rare combinations are not drowned.
 */
final class PipelineClient {
  static final long DEFAULT_TIMEOUT_NANOS = 3 * SECOND;

  private static final List<String> PLAIN_NAMES =
      List.of("GET", "GET", "GET", "SET", "SET", "MGET", "MSET", "EXISTS", "SCAN", "DBSIZE");
  private static final List<String> OWN_NAMES =
      List.of("CGET", "CGET", "CSET", "CSET", "CMGET", "CMSET", "CSCAN");

  private final History history;
  private final SimulationContext context;
  private final ServerScenario scenario;
  private final FollowUps followUps;
  private final List<String> commandNames = new ArrayList<>();
  private final double taggedProbability;
  private final double optionProbability;
  private final double shortTimeoutProbability;
  private final double halfCloseProbability;
  private final double ownShardProbability;
  private final boolean awaitsReplies;
  private final @Nullable SessionToken session;
  private RecordedConnection connection;

  PipelineClient(History history, FollowUps followUps) {
    this.history = history;
    this.context = history.context;
    this.scenario = history.cluster.getScenario();
    this.followUps = followUps;
    boolean isStockClient = context.drawBoolean(0.4);
    taggedProbability = isStockClient ? 0 : drawElement(List.of(0.0, 0.5, 1.0));
    while (commandNames.isEmpty()) {
      commandNames.addAll(taggedProbability < 1 ? PLAIN_NAMES : List.of());
      commandNames.addAll(isStockClient ? List.of() : OWN_NAMES);
      commandNames.removeIf(_ -> context.drawBoolean(0.5));
    }
    optionProbability = drawElement(List.of(0.0, 0.1, 0.3));
    shortTimeoutProbability = drawElement(List.of(0.0, 0.0, 0.5));
    halfCloseProbability = drawElement(List.of(0.0, 0.0, 0.3));
    ownShardProbability = drawElement(List.of(0.0, 0.0, 0.9, 1.0));
    awaitsReplies = context.drawBoolean(0.7);
    session = context.drawBoolean(0.5) ? history.createSession() : null;
    connection = openConnection();
  }

  /** Sends pipelines until the scenario's traffic ends. */
  void scheduleTraffic() {
    long dueNanos =
        scenario.skipIdleInterval(
            context.getNowNanos()
                + (long) (context.random().nextExponential() * scenario.pipelineIntervalNanos));
    if (dueNanos < scenario.trafficEndNanos) {
      context
          .events()
          .scheduleAt(
              dueNanos,
              () -> {
                sendPipeline();
                scheduleTraffic();
              });
    }
  }

  private RecordedConnection openConnection() {
    RecordedConnection opened = history.openConnection(history.drawNode());
    opened.sendsClock = context.drawBoolean(0.5);
    if (context.drawBoolean(0.1)) {
      opened.readOnly = true;
      opened.addCommand(new Command("READONLY"), _ -> {});
      opened.flushCommands(DEFAULT_TIMEOUT_NANOS);
    }
    return opened;
  }

  private void sendPipeline() {
    if (!connection.acceptsCommands()) {
      connection = openConnection();
    } else if (!connection.isIdle() && (awaitsReplies || context.drawBoolean(0.5))) {
      return;
    }
    int mainKeyIndex = drawKeyIndex();
    double mainKeyProbability = drawElement(List.of(0.0, 0.5, 1.0));
    IntSupplier keyIndexes =
        () -> context.drawBoolean(mainKeyProbability) ? mainKeyIndex : drawKeyIndex();
    for (int count = 1 + context.random().nextInt(scenario.maxPipelineLength); count > 0; count--) {
      addCommand(drawCommand(), keyIndexes);
    }
    connection.flushCommands(
        context.drawBoolean(shortTimeoutProbability)
            ? Durations.drawLogUniform(context.random(), 35 * MILLISECOND, 400 * MILLISECOND)
            : DEFAULT_TIMEOUT_NANOS);
    if (context.drawBoolean(halfCloseProbability) && awaitsReplies) {
      connection.halfClose();
    }
  }

  private Command drawCommand() {
    String name = drawElement(commandNames);
    if (name.endsWith("SET") && context.drawBoolean(scenario.replicas.deleteProbability)) {
      name =
          name.startsWith("C")
              ? name.replace("SET", "DEL")
              : context.drawElement(Command.PLAIN_DELETE_NAMES);
    }
    Command command = new Command(name);
    if (command.takesOptions()) {
      command.tagged = context.drawBoolean(taggedProbability);
      command.session = session;
      command.deadlineMillis =
          drawOption() ? Durations.drawLogUniform(context.random(), 2, 900) : 0;
      command.bulk = command.isWrite() && drawOption();
      command.quorum = !command.isWrite() && drawOption();
      command.monotonic = !command.isWrite() && drawOption();
      command.zeroConfidence = name.endsWith("GET") && drawOption();
      command.local = !command.isWrite() && drawOption();
      command.misrouted = command.local;
    }
    return command;
  }

  private void addCommand(Command command, IntSupplier keyIndexes) {
    int keyIndex = keyIndexes.getAsInt();
    Runnable onReply = () -> followUps.observeReply(command, keyIndex);
    if (command.name.endsWith("SCAN")) {
      connection.addScan(
          command,
          context.drawBoolean(0.2) ? 0 : history.keyPositions.get(keyIndex),
          1 + context.random().nextInt(4),
          onReply);
    } else if (command.name.equals("DBSIZE")) {
      new KeyCountCheck(history).addCommand(connection, command);
    } else {
      List<Integer> indexes = new ArrayList<>(List.of(keyIndex));
      if (command.name.contains("M") || Command.PLAIN_DELETE_NAMES.contains(command.name)) {
        // A wide read takes several forwarded pages.
        int maxExtraCount = !command.isWrite() && context.drawBoolean(0.02) ? 100 : 3;
        IntStream.generate(keyIndexes).limit(context.drawUpTo(maxExtraCount)).forEach(indexes::add);
      }
      connection.addKeyCommand(command, indexes, onReply);
    }
  }

  private boolean drawOption() {
    return context.drawBoolean(optionProbability);
  }

  /** A cluster client names only the keys of its node's shard. */
  private int drawKeyIndex() {
    List<Integer> ownKeyIndexes =
        IntStream.range(0, history.keys.size())
            .filter(
                keyIndex ->
                    history.cluster.getReplicas().getOwner(keyIndex).getIndex()
                        == connection.node.getShardIndex())
            .boxed()
            .toList();
    return context.drawBoolean(ownShardProbability) && !ownKeyIndexes.isEmpty()
        ? drawElement(ownKeyIndexes)
        : context.random().nextInt(history.keys.size());
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(context.random().nextInt(elements.size()));
  }
}
