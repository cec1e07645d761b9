package dev.currant.bench.stock;

import io.lettuce.core.api.async.RedisAsyncCommands;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeoutException;

/**
 * Lends each connection to one command at a time. Lettuce's asynchronous pool fails a command when
 * it is exhausted; this one queues it, as the threads of an application wait for a blocking pool.
 */
final class ConnectionPool implements ConnectionGroup {
  private record Borrower(
      CompletableFuture<RedisAsyncCommands<byte[], byte[]>> connection, long deadlineNanos) {}

  private final ArrayDeque<RedisAsyncCommands<byte[], byte[]>> idleConnections;
  private final ArrayDeque<Borrower> borrowers = new ArrayDeque<>();

  ConnectionPool(List<RedisAsyncCommands<byte[], byte[]>> connections) {
    idleConnections = new ArrayDeque<>(connections);
  }

  @Override
  public <T> CompletableFuture<T> sendCommand(Command<T> command) {
    return borrowConnection()
        .thenCompose(
            connection ->
                command
                    .sendOn(connection)
                    .whenComplete(
                        (_, failure) -> {
                          if (failure == null) {
                            returnConnection(connection);
                          } else {
                            // A disconnected connection fails each command synchronously, which
                            // would recurse.
                            ForkJoinPool.commonPool().execute(() -> returnConnection(connection));
                          }
                        }));
  }

  private synchronized CompletableFuture<RedisAsyncCommands<byte[], byte[]>> borrowConnection() {
    if (!idleConnections.isEmpty()) {
      return CompletableFuture.completedFuture(idleConnections.pop());
    }
    borrowers.add(
        new Borrower(
            new CompletableFuture<>(), System.nanoTime() + StockConnector.TIMEOUT.toNanos()));
    return borrowers.getLast().connection();
  }

  private void returnConnection(RedisAsyncCommands<byte[], byte[]> connection) {
    while (true) {
      Borrower borrower;
      synchronized (this) {
        borrower = borrowers.poll();
        if (borrower == null) {
          idleConnections.push(connection);
          return;
        }
      }
      if (System.nanoTime() - borrower.deadlineNanos() < 0) {
        borrower.connection().complete(connection);
        return;
      }
      borrower
          .connection()
          .completeExceptionally(new TimeoutException("no connection of the pool became idle"));
    }
  }
}
