package dev.currant.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.currant.client.internal.system.Blocking;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The reads and writes of one session. All methods are thread-safe. Strings are encoded as UTF-8.
 *
 * <p>An asynchronous call never blocks, and reports every failure through its future as a {@link
 * CurrantException}, which a blocking call throws. A call copies its key and value arrays before it
 * returns. Futures complete on an I/O thread, so a dependent action must be short and must not
 * block; see {@link ClientConfig.Builder#setCallbackExecutor}.
 */
public interface Commands {
  /** Reads one key. */
  CompletableFuture<ReadResult> getAsync(byte[] key, RequestOptions options);

  /** Reads several keys with one request per shard. An item that fails does not fail the batch. */
  CompletableFuture<BatchResult> getBatchAsync(byte[][] keys, RequestOptions options);

  /** Writes one key. Of the options, only the deadline and {@code withBulk} apply. */
  CompletableFuture<WriteResult> setAsync(byte[] key, byte[] value, RequestOptions options);

  /** Deletes one key. Of the options, only the deadline and {@code withBulk} apply. */
  CompletableFuture<WriteResult> deleteAsync(byte[] key, RequestOptions options);

  default CompletableFuture<ReadResult> getAsync(String key, RequestOptions options) {
    return getAsync(key.getBytes(UTF_8), options);
  }

  default CompletableFuture<ReadResult> getAsync(byte[] key) {
    return getAsync(key, RequestOptions.DEFAULT);
  }

  default CompletableFuture<ReadResult> getAsync(String key) {
    return getAsync(key, RequestOptions.DEFAULT);
  }

  default ReadResult get(byte[] key, RequestOptions options) {
    return Blocking.awaitResult(() -> getAsync(key, options));
  }

  default ReadResult get(byte[] key) {
    return get(key, RequestOptions.DEFAULT);
  }

  default ReadResult get(String key, RequestOptions options) {
    return Blocking.awaitResult(() -> getAsync(key, options));
  }

  default ReadResult get(String key) {
    return get(key, RequestOptions.DEFAULT);
  }

  default CompletableFuture<BatchResult> getBatchAsync(List<String> keys, RequestOptions options) {
    return getBatchAsync(
        keys.stream().map(key -> key.getBytes(UTF_8)).toArray(byte[][]::new), options);
  }

  default CompletableFuture<BatchResult> getBatchAsync(byte[][] keys) {
    return getBatchAsync(keys, RequestOptions.DEFAULT);
  }

  default CompletableFuture<BatchResult> getBatchAsync(List<String> keys) {
    return getBatchAsync(keys, RequestOptions.DEFAULT);
  }

  default BatchResult getBatch(byte[][] keys, RequestOptions options) {
    return Blocking.awaitResult(() -> getBatchAsync(keys, options));
  }

  default BatchResult getBatch(byte[][] keys) {
    return getBatch(keys, RequestOptions.DEFAULT);
  }

  default BatchResult getBatch(List<String> keys, RequestOptions options) {
    return Blocking.awaitResult(() -> getBatchAsync(keys, options));
  }

  default BatchResult getBatch(List<String> keys) {
    return getBatch(keys, RequestOptions.DEFAULT);
  }

  default CompletableFuture<WriteResult> setAsync(
      String key, String value, RequestOptions options) {
    return setAsync(key.getBytes(UTF_8), value.getBytes(UTF_8), options);
  }

  default CompletableFuture<WriteResult> setAsync(byte[] key, byte[] value) {
    return setAsync(key, value, RequestOptions.DEFAULT);
  }

  default CompletableFuture<WriteResult> setAsync(String key, String value) {
    return setAsync(key, value, RequestOptions.DEFAULT);
  }

  default WriteResult set(byte[] key, byte[] value, RequestOptions options) {
    return Blocking.awaitResult(() -> setAsync(key, value, options));
  }

  default WriteResult set(byte[] key, byte[] value) {
    return set(key, value, RequestOptions.DEFAULT);
  }

  default WriteResult set(String key, String value, RequestOptions options) {
    return Blocking.awaitResult(() -> setAsync(key, value, options));
  }

  default WriteResult set(String key, String value) {
    return set(key, value, RequestOptions.DEFAULT);
  }

  default CompletableFuture<WriteResult> deleteAsync(String key, RequestOptions options) {
    return deleteAsync(key.getBytes(UTF_8), options);
  }

  default CompletableFuture<WriteResult> deleteAsync(byte[] key) {
    return deleteAsync(key, RequestOptions.DEFAULT);
  }

  default CompletableFuture<WriteResult> deleteAsync(String key) {
    return deleteAsync(key, RequestOptions.DEFAULT);
  }

  default WriteResult delete(byte[] key, RequestOptions options) {
    return Blocking.awaitResult(() -> deleteAsync(key, options));
  }

  default WriteResult delete(byte[] key) {
    return delete(key, RequestOptions.DEFAULT);
  }

  default WriteResult delete(String key, RequestOptions options) {
    return Blocking.awaitResult(() -> deleteAsync(key, options));
  }

  default WriteResult delete(String key) {
    return delete(key, RequestOptions.DEFAULT);
  }
}
