package dev.currant.client.internal.config;

import dev.currant.client.internal.tls.TlsConnector;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The values of a {@code ClientConfig}, whose builder documents them. */
public record ClientSettings(
    List<InetSocketAddress> seeds,
    @Nullable String region,
    @Nullable Login login,
    @Nullable TlsConnector tlsConnector,
    boolean allowsPlaintextPassword,
    long nearCacheBytes,
    int ioThreadCount,
    int maxInFlightRequests,
    double hedgeBudgetRatio,
    boolean duplicatesFailoverReads,
    Duration connectTimeout,
    Duration coalescingInterval,
    @Nullable Executor callbackExecutor) {

  /** Picks up a changed password and CA file. It may read files, so no I/O thread calls it. */
  public void reloadCredentials() {
    if (login != null) {
      login.reloadPassword();
    }
    if (tlsConnector != null) {
      tlsConnector.reloadTrust();
    }
  }
}
