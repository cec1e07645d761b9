package dev.currant.cluster;

import java.util.List;
import java.util.Map;

/**
 * A node's entry in cluster.json.
 *
 * @param pid of the JVM that was last started for the node, which may have exited; 0 if none was
 * @param slots inclusive ranges as {@code [first, last]}
 * @param addresses by region, the {@code host:port} that a client in that region connects to
 */
public record LocalNode(
    String id,
    String region,
    int shard,
    long pid,
    String dataDirectory,
    String logFile,
    List<List<Integer>> slots,
    Map<String, String> addresses) {

  /** Returns the {@code host:port} that a client located in {@code clientRegion} connects to. */
  public String getAddress(String clientRegion) {
    String address = addresses.get(clientRegion);
    if (address == null) {
      throw new IllegalArgumentException("the cluster has no region '%s'".formatted(clientRegion));
    }
    return address;
  }

  LocalNode withPid(long value) {
    return new LocalNode(id, region, shard, value, dataDirectory, logFile, slots, addresses);
  }
}
