// Sends one write with the settings of docs/stock-clients.md. Usage: SendWrite.java CLIENT PORT
import io.lettuce.core.ClientOptions.DisconnectedBehavior;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import redis.clients.jedis.HostAndPort;

void main(String[] arguments) {
  int port = Integer.parseInt(arguments[1]);
  if (arguments[0].equals("jedis")) {
    var seeds = Set.of(new HostAndPort("127.0.0.1", port));
    try (var client =
        redis.clients.jedis.RedisClusterClient.builder().nodes(seeds).maxAttempts(1).build()) {
      client.set("resent", "CSET");
    }
    return;
  }
  try (var client = RedisClusterClient.create("redis://127.0.0.1:" + port + "?timeout=10s")) {
    client.setOptions(
        ClusterClientOptions.builder()
            .disconnectedBehavior(DisconnectedBehavior.REJECT_COMMANDS)
            .build());
    var connection = client.connect();
    for (var node : connection.getPartitions()) {
      connection.getConnection(node.getUri().getHost(), node.getUri().getPort());
    }
    connection.sync().set("resent", "CSET");
  }
}
