package dev.currant.cluster.init;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.currant.cluster.status.ClientCredentials;
import dev.currant.server.config.Address;
import dev.currant.server.config.Topology;
import dev.currant.server.membership.InitAction;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class InitClientTest {
  /** The wildcard address is not a loopback address, so no connection is opened. */
  @Test
  void refusalToSendAPlaintextPasswordEndsTheCommand() {
    Map<String, Address> addresses = Map.of("a", new Address("0.0.0.0", 7400));
    Topology.Node node = new Topology.Node("a0", "a", 0, addresses, addresses, 0, 0, 0);
    InitClient client = new InitClient("test", new ClientCredentials("secret", null));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.sendAction(List.of(node), InitAction.STATUS))
        .withMessageContaining("--no-tls");
  }
}
