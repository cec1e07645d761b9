package dev.currant.cli;

import java.security.Security;
import java.time.Duration;

/** The policy of the JDK's address cache, through which a node or tool resolves every name. */
final class NameResolution {
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);

  /** How long a name keeps its last address while lookups fail. */
  private static final Duration MAX_STALE_DURATION = Duration.ofDays(365);

  private NameResolution() {}

  /** The JDK reads these properties once, so call this before the first lookup. */
  static void configureAddressCache() {
    setDuration("networkaddress.cache.ttl", REFRESH_INTERVAL);
    setDuration("networkaddress.cache.negative.ttl", REFRESH_INTERVAL);
    setDuration("networkaddress.cache.stale.ttl", MAX_STALE_DURATION);
  }

  private static void setDuration(String propertyName, Duration duration) {
    Security.setProperty(propertyName, Long.toString(duration.toSeconds()));
  }
}
