package dev.currant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import org.junit.jupiter.api.Test;

final class PeerLinksTest {
  @Test
  void failedLookupKeepsOnlyTheSameNamesAddress() throws UnknownHostException {
    InetSocketAddress previous = createResolvedAddress("west1", 1);
    InetSocketAddress moved = createResolvedAddress("west1", 2);
    InetSocketAddress failed = InetSocketAddress.createUnresolved("west1", 7401);
    InetSocketAddress replacement = InetSocketAddress.createUnresolved("west7", 7401);

    assertThat(PeerLinks.selectAddress(previous, failed)).isEqualTo(previous);
    assertThat(PeerLinks.selectAddress(previous, moved)).isEqualTo(moved);
    assertThat(PeerLinks.selectAddress(previous, replacement)).isEqualTo(replacement);
  }

  private static InetSocketAddress createResolvedAddress(String host, int lastByte)
      throws UnknownHostException {
    return new InetSocketAddress(
        InetAddress.getByAddress(host, new byte[] {127, 0, 0, (byte) lastByte}), 7401);
  }
}
