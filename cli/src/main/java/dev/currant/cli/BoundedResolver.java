package dev.currant.cli;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Returns a known name's last addresses if their refresh takes too long. The system's resolver
 * waits for ten seconds or more if a DNS server does not answer. Thread-safe.
 */
final class BoundedResolver implements InetAddressResolver {
  private final InetAddressResolver systemResolver;
  private final Duration refreshTimeout;
  private final Map<String, List<InetAddress>> addressesByHost = new ConcurrentHashMap<>();
  private final Set<String> refreshingHosts = ConcurrentHashMap.newKeySet();

  BoundedResolver(InetAddressResolver systemResolver, Duration refreshTimeout) {
    this.systemResolver = systemResolver;
    this.refreshTimeout = refreshTimeout;
  }

  @Override
  public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
      throws UnknownHostException {
    List<InetAddress> lastAddresses = addressesByHost.get(host);
    if (lastAddresses == null) {
      return resolveHost(host, policy).stream();
    } else if (!refreshingHosts.add(host)) {
      return lastAddresses.stream();
    }
    CompletableFuture<List<InetAddress>> refresh = new CompletableFuture<>();
    Thread.ofPlatform()
        .daemon()
        .name("currant-resolver")
        .start(() -> refresh.complete(refreshHost(host, policy, lastAddresses)));
    return refresh
        .completeOnTimeout(lastAddresses, refreshTimeout.toNanos(), TimeUnit.NANOSECONDS)
        .join()
        .stream();
  }

  private List<InetAddress> refreshHost(
      String host, LookupPolicy policy, List<InetAddress> lastAddresses) {
    try {
      return resolveHost(host, policy);
    } catch (UnknownHostException exception) {
      return lastAddresses;
    } finally {
      refreshingHosts.remove(host);
    }
  }

  private List<InetAddress> resolveHost(String host, LookupPolicy policy)
      throws UnknownHostException {
    List<InetAddress> addresses = systemResolver.lookupByName(host, policy).toList();
    addressesByHost.put(host, addresses);
    return addresses;
  }

  @Override
  public String lookupByAddress(byte[] address) throws UnknownHostException {
    return systemResolver.lookupByAddress(address);
  }
}
