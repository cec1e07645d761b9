package dev.currant.server.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.server.config.Address;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClientRedirectorTest {
  private final ClientRedirector redirector = new ClientRedirector();
  private final ClientRedirector.Quota quota = new ClientRedirector.Quota();

  @Test
  void repeatsRedirectsForClientThatIgnoresTheFirstOnes() {
    assertThat(redirector.findRedirect(quota, 7, true, 0)).isNull();
    redirector.startRedirects(new Address("host", 7409), 0);
    List<Long> redirectMillis = new ArrayList<>();
    for (long millis = 0; redirector.getRemainingNanos(millis * 1_000_000) > 0; millis++) {
      if ("MOVED 7 host:7409".equals(redirector.findRedirect(quota, 7, true, millis * 1_000_000))) {
        redirectMillis.add(millis);
      }
    }
    assertThat(redirectMillis).hasSize(21).startsWith(0L, 1L).endsWith(5_009L, 5_509L);
  }

  @Test
  void waitsForClientWhoseRedirectedReadLastsForItsDeadline() {
    redirector.startRedirects(new Address("host", 7409), 0);
    assertThat(redirector.findRedirect(quota, 7, true, 0)).isNotNull();
    assertThat(redirector.getRemainingNanos(1_100_000_000)).isPositive();
  }

  @Test
  void neverRedirectsConnectionThatNamedAnotherShardsKey() {
    assertThat(redirector.findRedirect(quota, 9_000, false, 0)).isNull();
    redirector.startRedirects(new Address("host", 7409), 0);
    long remainingNanos = redirector.getRemainingNanos(900_000_000);
    assertThat(redirector.findRedirect(quota, 7, true, 900_000_000)).isNull();
    assertThat(redirector.getRemainingNanos(900_000_000))
        .as("the remaining time, which such a connection must not extend")
        .isEqualTo(remainingNanos);
    assertThat(redirector.getRemainingNanos(2_000_000_000)).isZero();
  }
}
