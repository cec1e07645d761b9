package dev.currant.bench.stock;

import io.lettuce.core.api.async.RedisAsyncCommands;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicInteger;

/** Connections to one node. Implementations are thread-safe, and never block. */
interface ConnectionGroup {
  /** A command that can be sent on any connection. */
  interface Command<T> {
    CompletionStage<T> sendOn(RedisAsyncCommands<byte[], byte[]> connection);
  }

  <T> CompletableFuture<T> sendCommand(Command<T> command);

  /** Sends each command at once, on the connections in turn. */
  final class Pipelined implements ConnectionGroup {
    private final List<RedisAsyncCommands<byte[], byte[]>> connections;
    private final AtomicInteger commandCount = new AtomicInteger();

    Pipelined(List<RedisAsyncCommands<byte[], byte[]>> connections) {
      this.connections = connections;
    }

    @Override
    public <T> CompletableFuture<T> sendCommand(Command<T> command) {
      int index = Math.floorMod(commandCount.getAndIncrement(), connections.size());
      return command.sendOn(connections.get(index)).toCompletableFuture();
    }
  }
}
