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
    // Lettuce rejects commands until its connection to the key's node is active.
    for (int attempt = 0; attempt < 1000; attempt++) {
      var read = connection.async().get("resent").toCompletableFuture();
      if (read.handle((_, failure) -> failure == null).join()) {
        break;
      }
      LockSupport.parkNanos(10_000_000);
    }
    connection.sync().set("resent", "CSET");
  }
}
