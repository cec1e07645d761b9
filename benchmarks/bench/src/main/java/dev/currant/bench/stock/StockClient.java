package dev.currant.bench.stock;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.currant.bench.scenario.ClientMode;
import dev.currant.bench.scenario.StockRouting;
import dev.currant.bench.stages.ReadTimer;
import dev.currant.cluster.status.ClientCredentials;
import dev.currant.protocol.Slots;
import dev.currant.server.config.Address;
import dev.currant.server.config.Topology;
import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.output.ArrayOutput;
import io.lettuce.core.output.ValueListOutput;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.ProtocolKeyword;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One region's application with a stock client. It reads with {@code GET} and {@code MGET}. It
 * writes with untagged {@code CSET} and {@code CDEL} without options, because the checker needs the
 * versions in their replies. It does not fail over, and keeps its first slot map. Thread-safe.
 */
public final class StockClient implements AutoCloseable {
  private static final int POOL_CONNECTION_COUNT = 128;
  private static final int WRITE_CONNECTION_COUNT = 16;

  private record WriteCommand(String text) implements ProtocolKeyword {
    static final WriteCommand CSET = new WriteCommand("CSET");
    static final WriteCommand CDEL = new WriteCommand("CDEL");
    static final WriteCommand CINCRBY = new WriteCommand("CINCRBY");

    @Override
    public byte[] getBytes() {
      return text.getBytes(US_ASCII);
    }
  }

  private record NodeConnections(String nodeId, ConnectionGroup reads, ConnectionGroup writes) {}

  private final StockConnector connector;
  private final StockRouting routing;
  private final int[] nodeIndexBySlot;
  private final List<NodeConnections> nodes = new ArrayList<>();

  /** Connects to one node of each shard in {@code region}. */
  public StockClient(
      Topology topology,
      String region,
      ClientMode mode,
      StockRouting routing,
      ClientCredentials credentials) {
    this.routing = routing;
    nodeIndexBySlot =
        routing == StockRouting.FORWARD ? new int[Slots.SLOT_COUNT] : topology.buildSlotTable();
    connector = new StockConnector(credentials);
    try {
      (routing == StockRouting.READ_REPLICA ? topology.listReadReplicas() : topology.nodes())
          .stream()
              .filter(node -> node.region().equals(region) && node.copyIndex() <= 1)
              .sorted(Comparator.comparingInt(Topology.Node::shard))
              .forEachOrdered(
                  node -> nodes.add(connectNode(node.id(), node.getAddress(region), mode)));
    } catch (RuntimeException exception) {
      connector.close();
      throw exception;
    }
  }

  /** Returns whether {@code failure} is a node's statement that the write will never appear. */
  public static boolean isRejection(Throwable failure) {
    return failure instanceof RedisCommandExecutionException
        && String.valueOf(failure.getMessage()).matches("(UNAVAILABLE|BUSY) .*");
  }

  /**
   * The future holds each key's value, or null for a missing key. It fails if any command does.
   * {@code timer} is null unless the read is sampled.
   */
  public CompletableFuture<byte[] @Nullable []> readValues(
      byte[][] keys, @Nullable ReadTimer timer) {
    byte[] @Nullable [] values = new byte[keys.length][];
    if (keys.length == 1) {
      NodeConnections node = findNode(keys[0]);
      return node.reads()
          .sendCommand(
              connection ->
                  timer == null
                      ? connection.get(keys[0])
                      : new TimedCommand(timer, node.nodeId()).sendGet(connection, keys[0]))
          .thenApply(
              value -> {
                values[0] = value;
                return values;
              });
    }
    Int2ObjectMap<IntList> itemIndexesByCommand = new Int2ObjectOpenHashMap<>();
    for (int index = 0; index < keys.length; index++) {
      int slot = Slots.computeSlot(keys[index]);
      itemIndexesByCommand
          .computeIfAbsent(
              routing == StockRouting.SLOT ? slot : nodeIndexBySlot[slot], _ -> new IntArrayList())
          .add(index);
    }
    return CompletableFuture.allOf(
            itemIndexesByCommand.values().stream()
                .map(itemIndexes -> sendMultiGet(keys, itemIndexes, values, timer))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> values);
  }

  /** Writes {@code value}, or deletes the key if that is null. The future holds the version. */
  public CompletableFuture<Long> writeValue(byte[] key, byte @Nullable [] value) {
    var arguments = new CommandArgs<>(ByteArrayCodec.INSTANCE).addKey(key);
    return findNode(key)
        .writes()
        .sendCommand(
            connection ->
                connection.dispatch(
                    value == null ? WriteCommand.CDEL : WriteCommand.CSET,
                    new ValueListOutput<>(ByteArrayCodec.INSTANCE),
                    value == null ? arguments : arguments.addValue(value)))
        .thenApply(reply -> HexFormat.fromHexDigitsToLong(new String(reply.getFirst(), US_ASCII)));
  }

  /** Sends {@code CINCRBY key -1 MIN 0}. The future holds the new value. */
  public CompletableFuture<Long> decrementToZero(byte[] key) {
    var arguments =
        new CommandArgs<>(ByteArrayCodec.INSTANCE).addKey(key).add(-1).add("MIN").add(0);
    return findNode(key)
        .writes()
        .sendCommand(
            connection ->
                connection.dispatch(
                    WriteCommand.CINCRBY, new ArrayOutput<>(ByteArrayCodec.INSTANCE), arguments))
        .thenApply(reply -> (Long) reply.getFirst());
  }

  public static boolean isConflict(Throwable failure) {
    return failure instanceof RedisCommandExecutionException
        && String.valueOf(failure.getMessage()).startsWith("CONFLICT ");
  }

  @Override
  public void close() {
    connector.close();
  }

  private CompletableFuture<Void> sendMultiGet(
      byte[][] keys, IntList itemIndexes, byte[] @Nullable [] values, @Nullable ReadTimer timer) {
    byte[][] commandKeys =
        itemIndexes.intStream().mapToObj(index -> keys[index]).toArray(byte[][]::new);
    NodeConnections node = findNode(commandKeys[0]);
    return node.reads()
        .sendCommand(
            connection ->
                timer == null
                    ? connection.mget(commandKeys)
                    : new TimedCommand(timer, node.nodeId()).sendMultiGet(connection, commandKeys))
        .thenAccept(
            items -> {
              for (int index = 0; index < itemIndexes.size(); index++) {
                values[itemIndexes.getInt(index)] = items.get(index).getValueOrElse(null);
              }
            });
  }

  private NodeConnections connectNode(String nodeId, Address address, ClientMode mode) {
    ConnectionGroup reads =
        mode == ClientMode.POOL
            ? new ConnectionPool(connector.openConnections(address, POOL_CONNECTION_COUNT))
            : new ConnectionGroup.Pipelined(connector.openConnections(address, 1));
    return new NodeConnections(
        nodeId,
        reads,
        mode == ClientMode.MIXED
            ? reads
            : new ConnectionGroup.Pipelined(
                connector.openConnections(address, WRITE_CONNECTION_COUNT)));
  }

  private NodeConnections findNode(byte[] key) {
    return nodes.get(nodeIndexBySlot[Slots.computeSlot(key)]);
  }
}
