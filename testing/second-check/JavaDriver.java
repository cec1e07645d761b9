import static java.nio.charset.StandardCharsets.UTF_8;

import dev.currant.client.BatchResult;
import dev.currant.client.Commands;
import dev.currant.client.CurrantException;
import dev.currant.client.Expiry;
import dev.currant.client.ReadResult;
import dev.currant.client.RequestOptions;
import dev.currant.client.Update;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Sends requests in one session of the Java client. */
record JavaDriver(String name, String sessionId, Commands session) implements Driver {
  @Override
  public String getName() {
    return name;
  }

  @Override
  public String getSessionId() {
    return sessionId;
  }

  @Override
  public List<String> listReadModes() {
    return List.of("0.999", "0.999", "0.99", "0.9", "0.9", "fallback", "fallback", "0", "1");
  }

  @Override
  public List<Result> readKeys(List<String> keys, String mode) {
    RequestOptions options =
        switch (mode) {
          case "quorum" -> RequestOptions.DEFAULT.withQuorum(true);
          case "fallback" -> RequestOptions.DEFAULT.withFallback(Duration.ofMillis(5));
          default -> RequestOptions.DEFAULT.withConfidence(Double.parseDouble(mode));
        };
    try {
      if (keys.size() == 1) {
        return List.of(convertRead(session.get(keys.getFirst(), options)));
      }
      BatchResult batch = session.getBatch(keys, options);
      return IntStream.range(0, keys.size())
          .mapToObj(index -> catchErrors(() -> convertRead(batch.getResult(index))))
          .toList();
    } catch (CurrantException exception) {
      return Collections.nCopies(keys.size(), Result.createFailure(exception.getCode().name()));
    }
  }

  @Override
  public Result writeValue(String key, String value, long ttlMillis) {
    return catchErrors(
        () ->
            Result.createSuccess(
                "-",
                (ttlMillis == 0
                        ? session.set(key, value)
                        : session.set(key, value, createExpiry(ttlMillis)))
                    .version()));
  }

  @Override
  public Result deleteKey(String key) {
    return catchErrors(() -> Result.createSuccess("-", session.delete(key).version()));
  }

  @Override
  public Result writeFields(String key, String value) {
    return sendUpdate(key, Update.setFields(Map.of("a", value, "b", value)));
  }

  @Override
  public Result swapValue(String key, String value) {
    return sendUpdate(key, Update.getAndSet(value.getBytes(UTF_8), Expiry.NEVER));
  }

  @Override
  public Result compareAndSet(String key, String expectedValue, String value) {
    byte[] bytes = value.getBytes(UTF_8);
    Result result =
        sendUpdate(
            key,
            expectedValue.equals(Result.NIL)
                ? Update.setIfAbsent(bytes, Expiry.NEVER)
                : Update.setIfEqual(expectedValue.getBytes(UTF_8), bytes, Expiry.NEVER));
    return result.isSuccess() ? Result.createSuccess(expectedValue, -1) : result;
  }

  @Override
  public Result incrementCounter(String key, String field, long maximum) {
    return sendUpdate(
        key,
        field == null
            ? Update.incrementValue(1, 0, maximum)
            : Update.incrementField(field, 1, 0, maximum));
  }

  @Override
  public Result writeSequence(String key, long sequence) {
    return sendUpdate(
        key, Update.setWithSequence(sequence, ("" + sequence).getBytes(UTF_8), Expiry.NEVER));
  }

  @Override
  public Result setExpiry(String key, long ttlMillis) {
    return sendUpdate(key, Update.setExpiry(createExpiry(ttlMillis)));
  }

  private <T> Result sendUpdate(String key, Update<T> update) {
    return catchErrors(
        () -> {
          T value = session.update(key, update).value();
          return Boolean.FALSE.equals(value)
              ? Result.createFailure("REJECTED")
              : Result.createSuccess(
                  value instanceof byte[] bytes ? new String(bytes, UTF_8) : value, -1);
        });
  }

  private static Expiry createExpiry(long ttlMillis) {
    return ttlMillis == 0 ? Expiry.NEVER : Expiry.createRelative(Duration.ofMillis(ttlMillis));
  }

  static Result convertRead(ReadResult read) {
    String value =
        read.isHash()
            ? String.join(",", new TreeMap<>(read.getFields()).values())
            : read.getValueAsString();
    return new Result(
        "OK",
        value == null ? Result.NIL : value,
        read.getVersion(),
        read.getConfidence(),
        read.getPath().getWireName());
  }

  private static Result catchErrors(Supplier<Result> call) {
    try {
      return call.get();
    } catch (CurrantException exception) {
      return Result.createFailure(exception.getCode().name());
    }
  }
}
