package dev.currant.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolver.LookupPolicy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class BoundedResolverTest {
  private static final LookupPolicy POLICY = LookupPolicy.of(LookupPolicy.IPV4);
  private static final InetAddress OLD_ADDRESS = InetAddress.ofLiteral("127.0.0.2");
  private static final InetAddress NEW_ADDRESS = InetAddress.ofLiteral("127.0.0.3");

  private volatile CompletableFuture<InetAddress> answer =
      CompletableFuture.completedFuture(OLD_ADDRESS);

  @Test
  void silentServerLeavesTheLastAddressUntilItAnswers() throws Exception {
    InetAddressResolver resolver = new BoundedResolver(new ScriptedResolver(), Duration.ZERO);
    assertThat(resolver.lookupByName("a0", POLICY)).containsExactly(OLD_ADDRESS);

    answer = new CompletableFuture<>();
    assertThat(resolver.lookupByName("a0", POLICY)).containsExactly(OLD_ADDRESS);
    assertThat(resolver.lookupByName("a0", POLICY)).containsExactly(OLD_ADDRESS);

    answer.complete(NEW_ADDRESS);
    TestCluster.waitUntil(() -> resolver.lookupByName("a0", POLICY).anyMatch(NEW_ADDRESS::equals));
  }

  private final class ScriptedResolver implements InetAddressResolver {
    @Override
    public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) {
      return Stream.of(answer.join());
    }

    @Override
    public String lookupByAddress(byte[] address) {
      throw new UnsupportedOperationException();
    }
  }
}
