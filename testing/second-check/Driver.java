import java.util.List;

/** The operations that the workload sends through either kind of client. Not thread-safe. */
interface Driver {
  String getName();

  /** Returns the session of the most recent request. */
  String getSessionId();

  /** Returns the modes that {@link #readKeys} accepts. See history.py. */
  List<String> listReadModes();

  List<Result> readKeys(List<String> keys, String mode);

  /** A {@code ttlMillis} of 0 sets no expiry. */
  Result writeValue(String key, String value, long ttlMillis);

  Result deleteKey(String key);

  /** Sets the hash fields "a" and "b" to {@code value} in one update. */
  Result writeFields(String key, String value);

  Result swapValue(String key, String value);

  Result compareAndSet(String key, String expectedValue, String value);

  /** Adds 1 to the value, or to {@code field} unless that is null. */
  Result incrementCounter(String key, String field, long maximum);

  Result writeSequence(String key, long sequence);

  /** A {@code ttlMillis} of 0 removes the expiry. */
  Result setExpiry(String key, long ttlMillis);
}
