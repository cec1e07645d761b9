package dev.currant.bench.distributed;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.currant.bench.runtime.TaskGroup;
import dev.currant.bench.scenario.Overrides;
import dev.currant.bench.scenario.ScenarioParser;
import dev.currant.server.config.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class HubConnectionsTest {
  @Test
  void refusesProcessWithOtherScenario() throws IOException {
    Address address;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address("127.0.0.1", socket.getLocalPort());
    }
    var hello = new Channel.Hello(1, false, createPlan("standard", 2, 3).computeFingerprint());
    try (TaskGroup tasks = new TaskGroup();
        HubConnections connections = new HubConnections()) {
      var _ = tasks.startTask(() -> Channel.connectToHub(address, hello).close());
      assertThatIllegalArgumentException()
          .isThrownBy(() -> connections.acceptProcesses(createPlan("standard", 1, 3), address))
          .withMessageContaining("load process 1 has another scenario");
    }
  }

  @Test
  void refusesPlanThatCannotBeDivided() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createPlan("standard", 1, 4))
        .withMessageContaining("multiple of the 3 regions");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createPlan("sessions", 1, 3))
        .withMessageContaining("traffic 'sessions' cannot be divided");
  }

  private static DistributedPlan createPlan(String kind, int readsPerSecond, int processCount) {
    String scenario = "traffic: [{kind: %s, reads_per_s: %d}]".formatted(kind, readsPerSecond);
    return new DistributedPlan(
        ScenarioParser.parseScenario(scenario, new Overrides()),
        processCount,
        Instant.EPOCH,
        null,
        false);
  }
}
