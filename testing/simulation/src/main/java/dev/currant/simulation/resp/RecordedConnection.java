package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.simulation.check.Violation;
import dev.currant.simulation.resp.KeyAccess.Outcome;
import dev.currant.simulation.runtime.MachineClock;
import dev.currant.simulation.server.ServerMachine;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends commands on one connection, and records what each reply says about each key. */
final class RecordedConnection {
  /** A node needs 20 ms between a command and the close, and the command must reach it. */
  private static final long MIN_DETECTED_TIMEOUT_NANOS = 22 * MILLISECOND;

  final ServerMachine node;
  final long openedNanos;
  boolean readOnly;
  boolean sendsClock;
  boolean halfClosed;
  boolean closedByClient;

  private final History history;
  private final RespConnection connection;
  private final int id;
  private final List<Command> unflushedCommands = new ArrayList<>();
  private boolean hasNamedForeignKey;
  private boolean timedOut;
  private long firstReplyNanos = Long.MAX_VALUE;
  private long flushCount;
  private long busySinceNanos;

  RecordedConnection(History history, ServerMachine node, RespConnection connection, int id) {
    this.history = history;
    this.node = node;
    this.connection = connection;
    this.id = id;
    this.openedNanos = history.context.getNowNanos();
  }

  /** Adds a read or a write of keys. */
  void addKeyCommand(Command command, List<Integer> drawnIndexes, Runnable onReply) {
    List<Integer> keyIndexes =
        command.isWrite()
            ? drawnIndexes.stream().map(history::selectWritableKey).toList()
            : drawnIndexes;
    if (command.name.startsWith("CM")) {
      command.addArguments(keyIndexes.size());
    }
    List<@Nullable String> values = new ArrayList<>();
    for (int keyIndex : keyIndexes) {
      command.addArguments(history.keys.get(keyIndex));
      String value = command.name.endsWith("SET") ? history.createValue() : null;
      values.add(value);
      if (value != null) {
        command.addArguments(value);
      }
      hasNamedForeignKey |=
          !command.tagged
              && history.cluster.getScenario().replicas.moves.isEmpty()
              && history.cluster.getReplicas().getOwner(keyIndex).getIndex()
                  != node.getShardIndex();
    }
    addCommand(
        command,
        reply -> {
          for (int index = 0; index < keyIndexes.size(); index++) {
            if (!reply.isError()) {
              recordRead(command, keyIndexes.get(index), index, keyIndexes.size());
            }
            if (command.isWrite()) {
              recordWrite(command, keyIndexes.get(index), index, values.get(index));
            } else if (!command.quorum && (!reply.isError() || reply.equals(RespValue.CLOSED))) {
              history.countDelivery(node, keyIndexes.get(index));
            }
          }
          onReply.run();
        });
  }

  private void recordRead(Command command, int keyIndex, int index, int keyCount) {
    RespValue reply = command.reply;
    switch (command.name) {
      case "GET" -> recordRead(command, keyIndex, reply.text(), KeyAccess.NO_VERSION);
      case "MGET" ->
          recordRead(command, keyIndex, reply.getElement(index).text(), KeyAccess.NO_VERSION);
      case "CGET", "CMGET" -> {
        RespValue item = selectItem(command, index);
        if (!item.isError()) {
          recordRead(
              command, keyIndex, item.getElement(0).text(), item.getElement(1).parseVersion());
          if (command.quorum && !item.getElement(3).getText().equals("quorum")) {
            throw new Violation("CONFIDENCE", "a quorum read took another path: " + command);
          }
        }
      }
      case "EXISTS", "DEL", "UNLINK" -> {
        long count = reply.parseNumber();
        if (count == 0 || count == keyCount) {
          history.addAccess(
              new KeyAccess(
                  command, keyIndex, Outcome.READ, count > 0, null, KeyAccess.NO_VERSION));
        }
      }
      default -> {}
    }
  }

  void recordRead(Command command, int keyIndex, @Nullable String value, long version) {
    history.addAccess(
        new KeyAccess(command, keyIndex, Outcome.READ, value != null, value, version));
  }

  private void recordWrite(Command command, int keyIndex, int index, @Nullable String value) {
    RespValue item = selectItem(command, index);
    Outcome outcome =
        switch (item.getErrorName()) {
          case "" -> Outcome.ACKNOWLEDGED;
          case "UNKNOWN" -> Outcome.UNKNOWN;
          case "CLOSED" -> Outcome.UNANSWERED;
          default -> Outcome.REFUSED;
        };
    long version = KeyAccess.NO_VERSION;
    if (!item.isError() && command.takesOptions()) {
      version = (item.elements().isEmpty() ? item : item.getElement(0)).parseVersion();
    }
    history.addAccess(new KeyAccess(command, keyIndex, outcome, value != null, value, version));
    if (outcome == Outcome.UNANSWERED) {
      recordCloseDelay(command, keyIndex);
      history
          .context
          .events()
          .scheduleAfter(OrderRule.CLOSE_DELAY_NANOS, () -> recordCloseDelay(command, keyIndex));
    }
  }

  private void recordCloseDelay(Command write, int keyIndex) {
    boolean mayBeForwarded =
        !history.cluster.getScenario().replicas.moves.isEmpty()
            || history.cluster.getScenario().replicas.isReadReplica(node.getNodeIndex())
            || node.getShardIndex() != history.cluster.getReplicas().getOwner(keyIndex).getIndex();
    // Bug 6: if the handshake used up the timeout, the close looks like a half-close to the node.
    write.mayOutliveClose |=
        write.receivedNanos - connection.getHandshakeEndNanos() < MIN_DETECTED_TIMEOUT_NANOS;
    write.mayOutliveClose |=
        history.faultExposure.mayDelayClose(
            node, mayBeForwarded, write.sentNanos, write.receivedNanos);
  }

  private static RespValue selectItem(Command command, int index) {
    return command.name.startsWith("CM") && !command.reply.isError()
        ? command.reply.getElement(0).getElement(index)
        : command.reply;
  }

  /** Adds {@code SCAN} or {@code CSCAN}. A page is a read of every key between its two cursors. */
  void addScan(Command command, long cursor, int rowLimit, Runnable onReply) {
    command.addArguments(cursor, "COUNT", rowLimit);
    if (command.takesOptions()) {
      command.addArguments("WITHVALUES");
    }
    addCommand(
        command,
        reply -> {
          if (!reply.isError()) {
            recordPage(command, cursor);
          }
          onReply.run();
        });
  }

  private void recordPage(Command command, long cursor) {
    long nextCursor = command.reply.getElement(0).parseNumber();
    List<String> elements =
        command.reply.getElement(1).elements().stream().map(RespValue::getText).toList();
    for (int keyIndex = 0; keyIndex < history.keys.size(); keyIndex++) {
      long position = history.keyPositions.get(keyIndex);
      int elementIndex = elements.indexOf(history.keys.get(keyIndex));
      if (position >= cursor && (nextCursor == 0 || position < nextCursor)) {
        String value =
            elementIndex >= 0 && command.takesOptions() ? elements.get(elementIndex + 1) : null;
        history.addAccess(
            new KeyAccess(
                command, keyIndex, Outcome.READ, elementIndex >= 0, value, KeyAccess.NO_VERSION));
      } else if (elementIndex >= 0) {
        throw new Violation("SCAN", "key" + keyIndex + " lies outside the page: " + command);
      }
    }
  }

  /** Adds any command, and appends its options. */
  void addCommand(Command command, Consumer<RespValue> callback) {
    command.setConnection(this);
    history.recordSend(command);
    command.appendOptions(history.cluster.getScenario().replicas.startsFinalized());
    if (sendsClock && command.takesOptions()) {
      command.addArguments("CLOCK", MachineClock.EPOCH_NANOS + history.context.getNowNanos());
    }
    command.pipelined = connection.hasUntaggedCommands();
    command.followsForeignKey = hasNamedForeignKey;

    busySinceNanos = command.pipelined ? busySinceNanos : command.sentNanos;
    command.busySinceNanos = busySinceNanos;
    connection.addCommand(
        command.arguments,
        command.tagged,
        reply -> {
          history.recordReply(command, reply);
          firstReplyNanos = Math.min(firstReplyNanos, command.receivedNanos);
          if (command.session != null && !reply.isError()) {
            byte[] token = reply.elements().getLast().getText().getBytes(StandardCharsets.US_ASCII);
            command.session.mergeText(token, 0, token.length);
          }
          callback.accept(reply);
        });
    command.outputOffset = connection.getOutputOffset();
    unflushedCommands.add(command);
  }

  /**
   * Sends the added commands. Closes the connection if it has unanswered ones after {@code
   * timeoutNanos} without another call.
   */
  void flushCommands(long timeoutNanos) {
    int segmentBytes = history.cluster.getScenario().maxSegmentBytes;
    if (connection.countUnflushedBytes() <= Math.min(segmentBytes, 1400)) {
      unflushedCommands.forEach(
          command -> command.sharesSegmentWithNext = !command.equals(unflushedCommands.getLast()));
    }
    unflushedCommands.clear();
    long expectedFlushCount = ++flushCount;
    history
        .context
        .events()
        .scheduleAfter(
            timeoutNanos,
            () -> {
              if (flushCount == expectedFlushCount && !connection.isIdle()) {
                timedOut = !halfClosed;
                closeConnection();
              }
            });
    connection.flushCommands();
  }

  void halfClose() {
    halfClosed = true;
    connection.halfClose();
  }

  void closeConnection() {
    closedByClient = true;
    connection.closeConnection();
  }

  boolean acceptsCommands() {
    return connection.acceptsCommands();
  }

  boolean isIdle() {
    return connection.isIdle();
  }

  boolean wasConnectedAt(long timeNanos) {
    return firstReplyNanos <= timeNanos;
  }

  /**
   * Returns whether the close after a timeout reached the node before that had read the command.
   */
  boolean timedOutBeforeRead(Command command) {
    return timedOut
        && wasConnectedAt(command.sentNanos)
        && connection.getSocket().getPeerReadByteCountAtFin() < command.outputOffset;
  }

  @Override
  public String toString() {
    return "connection " + id + (readOnly ? " (READONLY)" : "") + " to " + node;
  }
}
