package dev.currant.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.currant.client.internal.system.Blocking;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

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

  /** As the overload without {@code expiry}, and as fast. */
  default CompletableFuture<WriteResult> setAsync(
      byte[] key, byte[] value, Expiry expiry, RequestOptions options) {
    throw new UnsupportedOperationException(
        getClass() + " does not implement setAsync with expiry");
  }

  /** Applies {@code update} atomically, at most once. Of the options, only the deadline applies. */
  default <T extends @Nullable Object> CompletableFuture<UpdateResult<T>> updateAsync(
      byte[] key, Update<T> update, RequestOptions options) {
    throw new UnsupportedOperationException(getClass() + " does not implement updateAsync");
  }

  /** Reads when a key expires. The result is empty if the key is missing or does not expire. */
  default CompletableFuture<Optional<Instant>> getExpiryAsync(byte[] key, RequestOptions options) {
    throw new UnsupportedOperationException(getClass() + " does not implement getExpiryAsync");
  }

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

  default WriteResult set(String key, String value, Expiry expiry) {
    return Blocking.awaitResult(
        () -> setAsync(key.getBytes(UTF_8), value.getBytes(UTF_8), expiry, RequestOptions.DEFAULT));
  }

  default <T extends @Nullable Object> CompletableFuture<UpdateResult<T>> updateAsync(
      String key, Update<T> update) {
    return updateAsync(key.getBytes(UTF_8), update, RequestOptions.DEFAULT);
  }

  default <T extends @Nullable Object> UpdateResult<T> update(
      byte[] key, Update<T> update, RequestOptions options) {
    return Blocking.awaitResult(() -> updateAsync(key, update, options));
  }

  default <T extends @Nullable Object> UpdateResult<T> update(
      String key, Update<T> update, RequestOptions options) {
    return update(key.getBytes(UTF_8), update, options);
  }

  default <T extends @Nullable Object> UpdateResult<T> update(String key, Update<T> update) {
    return update(key, update, RequestOptions.DEFAULT);
  }

  default Optional<Instant> getExpiry(String key) {
    return Blocking.awaitResult(() -> getExpiryAsync(key.getBytes(UTF_8), RequestOptions.DEFAULT));
  }
}
