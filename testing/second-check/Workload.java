import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Chooses requests and records them. history.py describes the key prefixes. Thread-safe. */
final class Workload {
  private static final long BOUNDED_COUNTER_MAXIMUM = 12;

  private final Environment environment;
  private final AtomicReferenceArray<String> expiringKeys = new AtomicReferenceArray<>(64);

  /** Readers follow the latest write of a quiet key, which is the estimator's worst case. */
  private volatile String latestQuietKey = drawQuietKey();

  Workload(Environment environment) {
    this.environment = environment;
  }

  static String drawVersionedKey() {
    return "reg:" + Environment.drawSkewedIndex(400);
  }

  private static String drawQuietKey() {
    return "reg:quiet" + Environment.drawInteger(50_000);
  }

  static String drawRegisterKey() {
    return "lin:" + Environment.drawSkewedIndex(60);
  }

  void sendRead(Driver driver) {
    String mode = Environment.drawElement(driver.listReadModes());
    if (Environment.drawInteger(400) == 0 && !mode.equals("plain")) {
      mode = "quorum";
    }
    int choice = Environment.drawInteger(12);
    readKeys(
        driver,
        switch (choice) {
          case 0 -> List.of("hash:" + Environment.drawSkewedIndex(20));
          case 1, 2 -> Stream.generate(this::drawStringKey).limit(6).distinct().toList();
          default -> List.of(drawStringKey());
        },
        mode);
  }

  /** Sends a write or an update, and then reads the key in the same session. */
  void sendWrite(Driver driver, String ownedField) {
    String value = environment.createId();
    String key;
    switch (Environment.drawInteger(20)) {
      case 0, 1 -> writeValue(driver, key = drawRegisterKey(), value);
      case 2 -> writeValue(driver, key = "once:" + value, value);
      case 3 -> {
        String hashKey = key = "hash:" + Environment.drawSkewedIndex(20);
        recordCall(driver, "write", key, value, () -> driver.writeFields(hashKey, value));
      }
      case 4 -> {
        String swapKey = key = drawRegisterKey();
        recordCall(driver, "swap", key, value, () -> driver.swapValue(swapKey, value));
      }
      case 5, 6 -> {
        String swapKey = key = Environment.drawInteger(2) == 0 ? drawRegisterKey() : getLockKey();
        Result read = readKeys(driver, List.of(key), driver.listReadModes().getFirst()).getFirst();
        String expected = read.isSuccess() && key.startsWith("lin:") ? read.value() : Result.NIL;
        recordCall(
            driver, "swap", key, value, () -> driver.compareAndSet(swapKey, expected, value));
      }
      case 7 -> incrementCounter(driver, key = drawCounterKey(), null, Long.MAX_VALUE);
      case 8 -> incrementCounter(driver, key = getBoundedKey(), null, BOUNDED_COUNTER_MAXIMUM);
      case 9, 10 -> {
        String fieldsKey = "fields:" + Environment.drawInteger(3);
        incrementCounter(driver, fieldsKey, ownedField, Long.MAX_VALUE);
        return;
      }
      case 11 -> {
        String sequenceKey = key = drawSequenceKey();
        long sequence = System.nanoTime() - Environment.drawInteger(1_000_000_000);
        recordCall(
            driver, "sequence", key, sequence, () -> driver.writeSequence(sequenceKey, sequence));
      }
      case 12 -> writeExpiringKey(driver, key = "ttl:" + value, value);
      case 13, 14 -> {
        writeValue(driver, key = drawQuietKey(), value);
        latestQuietKey = key;
      }
      default -> writeVersionedKey(driver, key = drawVersionedKey());
    }
    readKeys(driver, List.of(key), Environment.drawElement(driver.listReadModes()));
  }

  void writeVersionedKey(Driver driver, String key) {
    if (Environment.drawInteger(10) == 0) {
      recordCall(driver, "delete", key, "-", () -> driver.deleteKey(key));
    } else {
      writeValue(driver, key, environment.createId());
    }
  }

  List<Result> readKeys(Driver driver, List<String> keys, String mode) {
    long startNanos = System.nanoTime();
    List<Result> results = driver.readKeys(keys, mode);
    long endNanos = System.nanoTime();
    for (int index = 0; index < keys.size(); index++) {
      environment.writeRecord(
          startNanos,
          endNanos,
          driver.getName(),
          driver.getSessionId(),
          "read",
          keys.get(index),
          mode,
          results.get(index),
          -1);
    }
    return results;
  }

  private void writeExpiringKey(Driver driver, String key, String value) {
    long ttlMillis = 50 + Environment.drawInteger(2500);
    expiringKeys.set(Environment.drawInteger(expiringKeys.length()), key);
    Result result =
        recordCall(
            driver, "write_ttl", key, ttlMillis, () -> driver.writeValue(key, value, ttlMillis));
    if (result.isSuccess() && Environment.drawInteger(2) == 0) {
      long newTtlMillis = Environment.drawInteger(3) == 0 ? 0 : 50 + Environment.drawInteger(3000);
      recordCall(driver, "expire", key, newTtlMillis, () -> driver.setExpiry(key, newTtlMillis));
    } else if (result.isSuccess() && driver instanceof RespDriver resp && resp.isPlain()) {
      // A delete is checked as a TTL that ends at once.
      recordCall(driver, "expire", key, -1, () -> resp.deleteExistingKey(key));
    }
  }

  private void writeValue(Driver driver, String key, String value) {
    recordCall(driver, "write", key, value, () -> driver.writeValue(key, value, 0));
  }

  private void incrementCounter(Driver driver, String key, String field, long maximum) {
    recordCall(
        driver,
        "increment",
        field == null ? key : key + "/" + field,
        maximum,
        () -> driver.incrementCounter(key, field, maximum));
  }

  private String drawStringKey() {
    if (Environment.drawInteger(2) == 0) {
      return Environment.drawInteger(100) == 0 ? latestQuietKey : drawQuietKey();
    }
    return switch (Environment.drawInteger(16)) {
      case 0, 1, 2 -> drawRegisterKey();
      case 3 -> drawCounterKey();
      case 4 -> Environment.drawElement(List.of(getLockKey(), getBoundedKey(), drawSequenceKey()));
      case 5, 6 -> {
        String key = expiringKeys.get(Environment.drawInteger(expiringKeys.length()));
        yield key == null ? drawVersionedKey() : key;
      }
      default -> drawVersionedKey();
    };
  }

  private static String drawCounterKey() {
    return "count:" + Environment.drawInteger(4);
  }

  private static String drawSequenceKey() {
    return "sequence:" + Environment.drawInteger(4);
  }

  private static String getBoundedKey() {
    return "count:bounded" + System.nanoTime() / 1_000_000_000;
  }

  private static String getLockKey() {
    return "lock:" + System.nanoTime() / 300_000_000;
  }

  private Result recordCall(
      Driver driver, String operation, String key, Object argument, Supplier<Result> call) {
    long startNanos = System.nanoTime();
    Result result = call.get();
    long endNanos = System.nanoTime();
    environment.writeRecord(
        startNanos,
        endNanos,
        driver.getName(),
        driver.getSessionId(),
        operation,
        key,
        argument,
        result,
        -1);
    return result;
  }
}
