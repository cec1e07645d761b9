package dev.currant.bench.stock;

import dev.currant.cluster.status.ClientCredentials;
import dev.currant.server.config.Address;
import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisConnectionException;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SslOptions;
import io.lettuce.core.TimeoutOptions;
import io.lettuce.core.api.async.RedisAsyncCommands;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.resource.ClientResources;
import io.lettuce.core.resource.Delay;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Opens Lettuce connections with the settings of docs/stock-clients.md, and owns them. */
final class StockConnector implements AutoCloseable {
  /** Twice a node's default deadline, so that a running node always replies first. */
  static final Duration TIMEOUT = Duration.ofSeconds(2);

  private static final Duration RECONNECT_DELAY = Duration.ofMillis(100);
  private static final int THREAD_COUNT = 2;

  private final ClientCredentials credentials;
  private final ClientResources resources;
  private final RedisClient client;

  StockConnector(ClientCredentials credentials) {
    this.credentials = credentials;
    resources =
        ClientResources.builder()
            .ioThreadPoolSize(THREAD_COUNT)
            .computationThreadPoolSize(THREAD_COUNT)
            .reconnectDelay(Delay.constant(RECONNECT_DELAY))
            .build();
    SslOptions.Builder sslOptions = SslOptions.builder();
    if (credentials.caFile() != null) {
      sslOptions.trustManager(credentials.caFile().toFile());
    }
    client = RedisClient.create(resources);
    client.setOptions(
        ClientOptions.builder()
            .disconnectedBehavior(ClientOptions.DisconnectedBehavior.REJECT_COMMANDS)
            .sslOptions(sslOptions.build())
            .timeoutOptions(TimeoutOptions.enabled(TIMEOUT))
            .build());
  }

  List<RedisAsyncCommands<byte[], byte[]>> openConnections(Address address, int connectionCount) {
    RedisURI.Builder builder =
        RedisURI.Builder.redis(address.host(), address.port())
            .withSsl(credentials.tlsTrust() != null);
    Supplier<String> passwordSupplier = credentials.passwordSupplier();
    if (passwordSupplier != null) {
      builder.withAuthentication(credentials.userName(), passwordSupplier.get());
    }
    RedisURI uri = builder.build();
    try {
      return Stream.generate(() -> client.connect(ByteArrayCodec.INSTANCE, uri).async())
          .limit(connectionCount)
          .toList();
    } catch (RedisConnectionException exception) {
      throw new IllegalStateException(
          "cannot connect a stock client to " + address + ": " + exception.getCause(), exception);
    }
  }

  @Override
  public void close() {
    client.shutdown();
    var _ = resources.shutdown();
  }
}
