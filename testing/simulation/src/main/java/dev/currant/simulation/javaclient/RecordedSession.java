package dev.currant.simulation.javaclient;

import dev.currant.client.Commands;
import dev.currant.client.CurrantException;
import dev.currant.client.ReadResult;
import dev.currant.client.RequestOptions;
import dev.currant.client.WriteResult;
import dev.currant.history.ReadRecord;
import dev.currant.history.WriteRecord;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A session of a Java client, whose calls go into the history. */
record RecordedSession(
    CallHistory history, CallMonitor monitor, int regionIndex, int sessionId, Commands commands) {
  /** {@code successHandler} learns whether the read succeeded. */
  void readKey(
      int keyIndex,
      RequestOptions options,
      ReadRecord.Mode mode,
      Consumer<Boolean> successHandler) {
    long startNanos = history.context.getNowNanos();
    byte[] key = history.getKey(keyIndex);
    monitor.awaitCall(
        overwriteArrays(commands.getAsync(key, options), key),
        options,
        /* isWrite= */ false,
        (result, _) -> {
          if (result != null) {
            recordRead(keyIndex, startNanos, options, mode, result);
          }
          successHandler.accept(result != null);
        });
  }

  void readKey(int keyIndex, RequestOptions options) {
    readKey(keyIndex, options, getMode(options), _ -> {});
  }

  void readBatch(int[] keyIndexes, RequestOptions options) {
    long startNanos = history.context.getNowNanos();
    byte[][] keys = Arrays.stream(keyIndexes).mapToObj(history::getKey).toArray(byte[][]::new);
    monitor.awaitCall(
        overwriteArrays(commands.getBatchAsync(keys, options), keys),
        options,
        /* isWrite= */ false,
        (batch, _) -> {
          for (int index = 0; index < keys.length; index++) {
            CurrantException error = Objects.requireNonNull(batch).getError(index);
            if (error == null) {
              recordRead(
                  keyIndexes[index], startNanos, options, getMode(options), batch.getResult(index));
            } else {
              monitor.checkError(error, startNanos, options, /* isWrite= */ false);
            }
          }
        });
  }

  /**
   * Writes or deletes a key, and returns the call's future. {@code successHandler} learns whether
   * that was acknowledged.
   */
  CompletableFuture<WriteResult> writeKey(
      int keyIndex, RequestOptions options, Consumer<Boolean> successHandler) {
    Write write =
        history.drawWrite(
            sessionId, keyIndex, history.context.drawBoolean(history.scenario.deleteProbability));
    history.startWrite(write);
    byte[] key = history.getKey(keyIndex);
    byte[] value = write.value == null ? new byte[0] : write.encodeValue();
    CompletableFuture<WriteResult> future =
        write.value == null
            ? commands.deleteAsync(key, options)
            : commands.setAsync(key, value, options);
    monitor.awaitCall(
        overwriteArrays(future, key, value),
        options,
        /* isWrite= */ true,
        (result, failure) -> {
          write.cancelled = future.isCancelled();
          history.finishWrite(write, getOutcome(failure), result == null ? 0 : result.version());
          successHandler.accept(result != null);
        });
    return future;
  }

  void recordRead(
      int keyIndex,
      long startNanos,
      RequestOptions options,
      ReadRecord.Mode mode,
      ReadResult result) {
    ReadRecord read =
        new ReadRecord(
            startNanos,
            history.context.getNowNanos(),
            keyIndex,
            sessionId,
            regionIndex,
            mode,
            options.getConfidence(),
            history.identifyValue(result.getValueAsString()),
            result.getVersion(),
            result.getConfidence(),
            result.getPath());
    history.recordRead(
        options.getFallbackMillis() == RequestOptions.NO_FALLBACK ? read : read.permitFallback());
    if (result.getValue() != null) {
      Arrays.fill(result.getValue(), (byte) 0);
    }
  }

  static WriteRecord.Outcome getOutcome(@Nullable Throwable failure) {
    return switch (failure) {
      case null -> WriteRecord.Outcome.ACKNOWLEDGED;
      case CurrantException.UnavailableException _, CurrantException.BusyException _ ->
          WriteRecord.Outcome.REJECTED;
      default -> WriteRecord.Outcome.UNKNOWN;
    };
  }

  private static ReadRecord.Mode getMode(RequestOptions options) {
    return options.isQuorum() ? ReadRecord.Mode.QUORUM : ReadRecord.Mode.DYNAMIC;
  }

  /** The caller owns its arrays again as soon as a call has returned {@code future}. */
  private static <T> CompletableFuture<T> overwriteArrays(
      CompletableFuture<T> future, byte[]... arrays) {
    for (byte[] array : arrays) {
      Arrays.fill(array, (byte) 0);
    }
    return future;
  }
}
