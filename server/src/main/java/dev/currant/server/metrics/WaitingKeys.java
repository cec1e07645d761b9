package dev.currant.server.metrics;

import dev.currant.core.api.WaitReason;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Estimates for which keys and reasons reads waited longest, in total. Thread-safe. */
public final class WaitingKeys {
  /** {@code keyText} is {@link PrintableText}. */
  record KeyWait(String keyText, WaitReason reason, double millisPerSecond) {}

  /** The weights are in microseconds. */
  private final Map<WaitReason, FrequentKeys> keysByReason = new EnumMap<>(WaitReason.class);

  WaitingKeys(long nowNanos) {
    for (WaitReason reason : WaitReason.values()) {
      keysByReason.put(reason, new FrequentKeys(nowNanos));
    }
  }

  /** Records a wait that stands for those of {@code requestCount} requests. */
  void recordWait(RequestWait wait, int requestCount, long nowNanos) {
    Objects.requireNonNull(keysByReason.get(wait.reason()))
        .recordKey(wait.key(), requestCount * (wait.durationNanos() / 1000), nowNanos);
  }

  /** Returns the longest total first. */
  List<KeyWait> listWaits(long nowNanos) {
    return keysByReason.entrySet().stream()
        .flatMap(
            entry ->
                entry.getValue().listKeys(nowNanos).stream()
                    .map(
                        rate ->
                            new KeyWait(rate.keyText(), entry.getKey(), rate.perSecond() / 1000)))
        .sorted(Comparator.comparingDouble(KeyWait::millisPerSecond).reversed())
        .limit(FrequentKeys.REPORTED_KEY_COUNT)
        .toList();
  }
}
