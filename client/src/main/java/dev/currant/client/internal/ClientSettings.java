package dev.currant.client.internal;

import dev.currant.client.ClientConfig;
import dev.currant.client.PlaintextPasswords;
import dev.currant.client.internal.tls.TlsConnector;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The values of a {@link ClientConfig}, whose builder documents them. */
public record ClientSettings(
    List<InetSocketAddress> seeds,
    @Nullable String region,
    @Nullable String password,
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
  /** Throws if a connection to {@code address} would expose the password. */
  public void checkPasswordProtection(InetSocketAddress address) throws IOException {
    if (password != null && tlsConnector == null && !allowsPlaintextPassword) {
      PlaintextPasswords.requireLoopback(address);
    }
  }
}
