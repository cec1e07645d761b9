package dev.currant.cli;

import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.time.Duration;

/** Makes the JDK resolve every name of a node or tool through a {@link BoundedResolver}. */
public final class ResolverProvider extends InetAddressResolverProvider {
  private static final Duration REFRESH_TIMEOUT = Duration.ofMillis(200);

  @Override
  public InetAddressResolver get(Configuration configuration) {
    return new BoundedResolver(configuration.builtinResolver(), REFRESH_TIMEOUT);
  }

  @Override
  public String name() {
    return "currant";
  }
}
